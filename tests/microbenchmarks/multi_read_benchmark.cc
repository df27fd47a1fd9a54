// Measures atomic reads of random keys through the public client, in calls per second. The keys
// are those of "bulk load" in bench/resp_benchmark.py.
// Usage: multi_read_benchmark SEED_ADDRESS KEYS_PER_READ CONCURRENCY SECONDS
#include <fmt/core.h>

#include <atomic>
#include <random>
#include <thread>

#include "absl/strings/numbers.h"
#include "pairkv/client.h"

namespace pairkv {
namespace {

constexpr uint32_t kKeyCount = 100'000;

class MultiReadBenchmark {
 public:
  MultiReadBenchmark(std::unique_ptr<Client> client, uint32_t keys_per_read)
      : keys_per_read_(keys_per_read), client_(std::move(client)) {}

  // Returns false if a call failed.
  bool Run(uint32_t concurrency, uint32_t seconds) {
    for (uint32_t index = 0; index < concurrency; ++index) StartRead();
    std::this_thread::sleep_for(std::chrono::seconds(seconds));
    is_running_ = false;
    fmt::print("{} reads/s, {} failed\n", success_count_ / seconds, failure_count_.load());
    return failure_count_ == 0;
  }

 private:
  void StartRead() {
    thread_local std::minstd_rand random(std::random_device{}());
    Transaction transaction;
    for (uint32_t index = 0; index < keys_per_read_; ++index) {
      transaction.Get(fmt::format("key:{:012}", random() % kKeyCount));
    }
    client_->CommitAsync(std::move(transaction), [this](const Result& result) {
      ++(result.is_committed() ? success_count_ : failure_count_);
      if (is_running_) StartRead();
    });
  }

  const uint32_t keys_per_read_;
  std::atomic<bool> is_running_ = true;
  std::atomic<uint64_t> success_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::unique_ptr<Client> client_;  // Last, because its destructor waits for the callbacks.
};

}  // namespace
}  // namespace pairkv

int main(int argument_count, char** arguments) {
  uint32_t keys_per_read = 0;
  uint32_t concurrency = 0;
  uint32_t seconds = 0;
  if (argument_count != 5 || !absl::SimpleAtoi(arguments[2], &keys_per_read) ||
      !absl::SimpleAtoi(arguments[3], &concurrency) || !absl::SimpleAtoi(arguments[4], &seconds) ||
      seconds == 0) {
    fmt::print(stderr,
               "usage: multi_read_benchmark SEED_ADDRESS KEYS_PER_READ CONCURRENCY SECONDS\n");
    return 2;
  }
  std::string error;
  auto client = pairkv::Client::Connect({.seed_addresses = {arguments[1]}}, error);
  if (client == nullptr) {
    fmt::print(stderr, "{}\n", error);
    return 1;
  }
  pairkv::MultiReadBenchmark benchmark(std::move(client), keys_per_read);
  return benchmark.Run(concurrency, seconds) ? 0 : 1;
}
