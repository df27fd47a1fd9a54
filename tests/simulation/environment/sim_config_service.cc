#include "tests/simulation/environment/sim_config_service.h"

#include "common/check.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

constexpr size_t kRetainedStateCount = 16;
constexpr size_t kMaxSwapOperationCount = 128;
constexpr size_t kMaxSwapBytes = size_t{1} << 20U;
constexpr Duration kMaxSwapDelay = std::chrono::seconds(5);

void CheckSwapLimits(const ConfigStore::Swap& swap) {
  size_t byte_count = swap.guard_key.size() + swap.expected_value.size();
  for (const ConfigStore::Item& item : swap.puts) byte_count += item.key.size() + item.value.size();
  const size_t operation_count = swap.puts.size() + swap.deletions.size();
  PAIRKV_CHECK(operation_count <= kMaxSwapOperationCount && byte_count <= kMaxSwapBytes,
               "operation_count={} byte_count={}", operation_count, byte_count);
  // etcd refuses a transaction that changes one key twice.
  for (const ConfigStore::Item& item : swap.puts) {
    for (const ConfigStore::KeyRange& range : swap.deletions) {
      PAIRKV_CHECK(item.key < range.begin || item.key >= range.end,
                   "one swap both puts and deletes key {}", item.key);
    }
  }
}

}  // namespace

class SimConfigService::SimConfigStore final : public ConfigStore {
 public:
  SimConfigStore(SimConfigService& service, SimProcess& process)
      : service_(service),
        caller_(std::make_shared<Caller>(Caller{service, process.handle(), process.host()})) {}
  ~SimConfigStore() override { caller_->is_destroyed = true; }

  void ReadRange(KeyRange range, ReadCallback done) override {
    auto execute = [caller = caller_, range = std::move(range), done = std::move(done)]() mutable {
      if (caller->service.DrawFailure(caller->host)) return Fail(caller, std::move(done));
      Respond(caller, caller->service.DrawLatency(), std::move(done),
              caller->service.ReadRange(range));
    };
    service_.simulation_.Schedule(service_.DrawLatency(), std::move(execute));
  }

  void CompareAndSwap(Swap swap, SwapCallback done) override {
    if (*caller_->process == nullptr) return;
    CheckSwapLimits(swap);
    auto execute = [caller = caller_, swap = std::move(swap), done = std::move(done)]() mutable {
      SimConfigService& service = caller->service;
      if (!service.DrawFailure(caller->host)) {
        const bool is_applied = service.ApplySwap(swap);
        return Respond(caller, service.DrawLatency(), std::move(done), is_applied);
      }
      if (service.network_.IsPathOpen(caller->host, service.host_) &&
          service.simulation_.random().DrawBool(0.6)) {
        service.ApplyLateSwap(std::move(swap));
      }
      Fail(caller, std::move(done));
    };
    service_.simulation_.Schedule(service_.DrawLatency(), std::move(execute));
  }

 private:
  struct Caller {
    SimConfigService& service;
    SimProcess::Handle process;
    HostIndex host;
    bool is_destroyed = false;
  };

  template <typename Done, typename Value>
  static void Respond(const std::shared_ptr<Caller>& caller, Duration delay, Done done,
                      Value value) {
    Callback finish = [caller, done = std::move(done), value = std::move(value)]() mutable {
      if (!caller->is_destroyed) done(std::move(value));
    };
    caller->service.simulation_.Schedule(delay, [caller, finish = std::move(finish)]() mutable {
      if (*caller->process != nullptr) (*caller->process)->PostEvent(std::move(finish));
    });
  }

  template <typename Done>
  static void Fail(const std::shared_ptr<Caller>& caller, Done done) {
    SimConfigService& service = caller->service;
    const bool is_fast = service.simulation_.random().DrawBool(0.5);
    Respond(caller, is_fast ? service.DrawLatency() : service.options_.timeout, std::move(done),
            is_fast ? absl::UnavailableError("the configuration store has no leader")
                    : absl::DeadlineExceededError("the configuration store timed out"));
  }

  SimConfigService& service_;
  const std::shared_ptr<Caller> caller_;
};

SimConfigService::SimConfigService(SimNetwork& network, SimConfigOptions options)
    : network_(network),
      simulation_(network.simulation()),
      options_(options),
      host_(network.ResolveHost("config")) {}

std::unique_ptr<ConfigStore> SimConfigService::OpenStore(SimProcess& process) {
  return std::make_unique<SimConfigStore>(*this, process);
}

void SimConfigService::SetAvailable(bool is_available) {
  is_available_ = is_available;
  for (ConfigStore::Swap& swap : std::exchange(waiting_swaps_, {})) ApplyLateSwap(std::move(swap));
}

Duration SimConfigService::DrawLatency() {
  return simulation_.random().DrawDuration(options_.min_latency, options_.max_latency);
}

bool SimConfigService::DrawFailure(HostIndex client) {
  return !is_available_ || !network_.IsReachable(client, host_) ||
         simulation_.random().DrawBool(options_.error_probability);
}

std::vector<ConfigStore::Item> SimConfigService::ReadRange(const ConfigStore::KeyRange& range) {
  SimRandom& random = simulation_.random();
  if (random.DrawBool(options_.empty_read_probability)) return {};
  const bool is_stale = random.DrawBool(options_.stale_read_probability);
  if (is_stale) simulation_.counters().Increment("sim_config_stale_reads");
  const State& snapshot = is_stale ? states_[random.DrawIndex(states_.size())] : state();
  std::vector<ConfigStore::Item> items;
  for (auto item = snapshot.lower_bound(range.begin);
       item != snapshot.end() && item->first < range.end; ++item) {
    items.push_back({item->first, item->second});
  }
  return items;
}

bool SimConfigService::ApplySwap(const ConfigStore::Swap& swap) {
  const auto guard = state().find(swap.guard_key);
  if ((guard == state().end() ? "" : guard->second) != swap.expected_value) return false;
  State next = state();
  for (const ConfigStore::KeyRange& range : swap.deletions) {
    if (range.begin >= range.end) continue;
    next.erase(next.lower_bound(range.begin), next.lower_bound(range.end));
  }
  for (const ConfigStore::Item& item : swap.puts) {
    simulation_.MixIntoHash(HashBytes(item.value));
    next[item.key] = item.value;
  }
  states_.push_back(std::move(next));
  if (states_.size() > kRetainedStateCount) states_.pop_front();
  return true;
}

void SimConfigService::ApplyLateSwap(ConfigStore::Swap swap) {
  const Duration delay = simulation_.random().DrawDuration(Duration(100), kMaxSwapDelay);
  simulation_.Schedule(delay, [this, swap = std::move(swap)]() mutable {
    if (!is_available_) return waiting_swaps_.push_back(std::move(swap));
    if (ApplySwap(swap)) simulation_.counters().Increment("sim_config_failed_swaps_applied");
  });
}

}  // namespace pairkv
