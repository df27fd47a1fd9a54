#include <array>

#include "tests/simulation/cluster/background_check.h"

namespace pairkv {
namespace {

constexpr Duration kMaxInterval = std::chrono::milliseconds(30);
constexpr Duration kCallTimeout = std::chrono::milliseconds(300);

// The sessions of the workload soon all wait for a client that is cut off, and then no write
// reaches the new primary. These calls do not wait for each other.
class StaleReadCheck final : public BackgroundCheck {
 public:
  explicit StaleReadCheck(SimCluster& cluster) : BackgroundCheck(cluster) {
    for (Key& key : keys_) key.name = fmt::format("fresh:{:x}", random_.DrawBits());
    SendCall();
  }

 private:
  struct Key {
    std::string name;
    uint64_t version = 0;  // The highest that a call has returned.
  };

  void SendCall() {
    ScheduleStep(kMaxInterval, [this] { SendCall(); });
    Key& key = keys_.at(random_.DrawIndex(keys_.size()));
    const OpCode code =
        random_.DrawElement<OpCode>({OpCode::kSet, OpCode::kGet, OpCode::kCheckVersion});
    const bool is_check = code == OpCode::kCheckVersion;
    Operation operation{
        .code = code, .key = key.name, .number = is_check ? static_cast<int64_t>(key.version) : 0};
    // A passed check is not confirmed, but a failure must be current.
    cluster_.MakeExecutor(random_.DrawIndex(cluster_.clients().size()))(
        {std::move(operation)}, {.timeout = kCallTimeout, .is_checked_later = is_check},
        [this, &key, min_version = key.version](const Result& result) {
          if (result.is_committed()) CheckVersion(key, min_version, result.results.front().version);
          if (result.outcome == Outcome::kCheckFailed)
            CheckVersion(key, min_version, result.current.version);
        });
  }

  void CheckVersion(Key& key, uint64_t min_version, uint64_t version) {
    if (version < min_version) {
      ReportViolation(fmt::format("stale read\n{} had version={}, expected at least {}", key.name,
                                  version, min_version));
    }
    key.version = std::max(key.version, version);
  }

  std::array<Key, 4> keys_;
};

}  // namespace

std::unique_ptr<BackgroundCheck> StartStaleReadCheck(SimCluster& cluster) {
  return std::make_unique<StaleReadCheck>(cluster);
}

}  // namespace pairkv
