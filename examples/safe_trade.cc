// A guarded trade that applies at most once. Usage: safe_trade HOST:PORT TOKEN
#include <iostream>
#include <memory>
#include <string>

#include "pairkv/client.h"

namespace {

constexpr int64_t kPrice = 30;
constexpr int kMaxSendCount = 5;
constexpr size_t kBalanceIndex = 2;

pairkv::Result BuySword(pairkv::Client& client, const std::string& token) {
  pairkv::Transaction trade;
  trade.SetToken(token)
      .CheckMin("wallet:1", kPrice)
      .HashCheckMin("inventory:2", "sword", 1)
      .Increment("wallet:1", -kPrice)
      .Increment("wallet:2", kPrice)
      .HashIncrement("inventory:2", "sword", -1)
      .HashIncrement("inventory:1", "sword", 1);
  // The client handles lost replies and failovers by itself until its timeout. The token makes it
  // safe to continue after that, even from another process.
  pairkv::Result result = client.Commit(trade);
  for (int count = 1; count < kMaxSendCount && result.outcome == pairkv::Outcome::kUnknown;
       ++count) {
    std::cerr << "no definite answer, sending again\n";
    result = client.Commit(trade);
  }
  return result;
}

}  // namespace

int main(int argc, char** argv) {
  std::string error = "usage: safe_trade HOST:PORT TOKEN";
  const std::unique_ptr<pairkv::Client> client =
      argc == 3 ? pairkv::Client::Connect({.seed_addresses = {argv[1]}}, error) : nullptr;
  if (client == nullptr) {
    std::cerr << error << "\n";
    return 2;
  }
  const pairkv::Result result = BuySword(*client, argv[2]);
  if (result.outcome == pairkv::Outcome::kCommitted) {
    std::cout << "committed, balance " << result.results[kBalanceIndex].number << "\n";
    return 0;
  }
  std::cout << pairkv::GetOutcomeName(result.outcome) << "\n";
  return result.outcome == pairkv::Outcome::kCheckFailed ? 1 : 2;
}
