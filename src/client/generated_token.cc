#include <fmt/core.h>

#include <random>

#include "pairkv/transaction.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kMaxTokenTagBytes = 960;

// Returns the prefix that puts a token into the bucket of a written key, if a tag can name one.
std::string MakeTokenTag(const std::vector<Operation>& operations) {
  for (const Operation& operation : operations) {
    if (!IsWrite(operation.code)) continue;
    std::string key = operation.key;
    EscapeKey(key);
    const std::string_view tag = FindHashTag(key);
    if (!tag.empty() && tag.size() <= kMaxTokenTagBytes &&
        tag.find('}') == std::string_view::npos) {
      return fmt::format("{{{}}}", tag);
    }
  }
  return {};
}

}  // namespace

Transaction& Transaction::GenerateToken(std::chrono::milliseconds retention) {
  thread_local std::random_device entropy;
  const auto unix_time = std::chrono::duration_cast<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  return SetToken(fmt::format("{}{:08x}{:08x}{:08x}{:08x}", MakeTokenTag(operations_), entropy(),
                              entropy(), entropy(), entropy()),
                  {unix_time.count(), retention});
}

}  // namespace pairkv
