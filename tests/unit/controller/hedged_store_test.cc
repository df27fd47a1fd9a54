// Every duration in these tests is simulated time.
#include "runtime/hedged_store.h"

#include <gtest/gtest.h>

#include <optional>

#include "tests/simulation/environment/sim_process.h"

namespace pairkv::hedged_store_test {
namespace {

using namespace std::chrono_literals;

struct Endpoint {
  Duration latency = 1ms;
  bool applies_swaps = true;
  bool answers = true;  // Otherwise a request fails after `latency`.
  int request_count = 0;
};

// One of two paths to a store with a single key.
class EndpointStore final : public ConfigStore {
 public:
  EndpointStore(Runtime& runtime, Endpoint& endpoint, std::string& value)
      : runtime_(runtime), endpoint_(endpoint), value_(value) {}

  void ReadRange(KeyRange /*range*/, ReadCallback done) override {
    SendReply(std::vector<Item>{{"key", value_}}, std::move(done));
  }
  void CompareAndSwap(Swap swap, SwapCallback done) override {
    const bool holds = value_ == swap.expected_value;
    if (holds && endpoint_.applies_swaps) value_ = swap.puts[0].value;
    SendReply(holds, std::move(done));
  }

 private:
  template <typename Result, typename Done>
  void SendReply(Result result, Done done) {
    ++endpoint_.request_count;
    runtime_.Schedule(endpoint_.latency, [answers = endpoint_.answers, result = std::move(result),
                                          done = std::move(done)]() mutable {
      done(answers ? absl::StatusOr<Result>(result) : absl::UnavailableError("timeout"));
    });
  }

  Runtime& runtime_;
  Endpoint& endpoint_;
  std::string& value_;
};

class HedgedStoreTest : public testing::Test {
 protected:
  absl::StatusOr<bool> SwapValue(const std::string& expected_value, const std::string& value) {
    std::optional<absl::StatusOr<bool>> result;
    const Time start_time = simulation_.now();
    store_->CompareAndSwap({"key", expected_value, {{"key", value}}},
                           [&](auto is_applied) { result = is_applied; });
    while (!result) simulation_.RunFor(1ms);
    latency_ = simulation_.now() - start_time;
    return *result;
  }

  Simulation simulation_{/*seed=*/1};
  SimNetwork network_{simulation_};
  SimProcess process_{network_, "controller"};
  Endpoint primary_;
  Endpoint hedge_;
  std::string value_;
  Duration latency_{};
  std::unique_ptr<ConfigStore> store_ =
      CreateHedgedStore(process_, std::make_unique<EndpointStore>(process_, primary_, value_),
                        std::make_unique<EndpointStore>(process_, hedge_, value_), 100ms);
};

TEST_F(HedgedStoreTest, PromptStoreGetsEachRequestOnce) {
  EXPECT_TRUE(SwapValue("", "1").value());
  EXPECT_FALSE(SwapValue("", "2").value());
  simulation_.RunFor(1s);
  EXPECT_EQ(primary_.request_count, 2);
  EXPECT_EQ(hedge_.request_count, 0);
}

TEST_F(HedgedStoreTest, SilentEndpointDelaysOnlyTheFirstRequest) {
  primary_ = {.latency = 1s, .applies_swaps = false, .answers = false};
  EXPECT_TRUE(SwapValue("", "1").value());
  EXPECT_LT(latency_, 110ms);
  EXPECT_TRUE(SwapValue("1", "2").value());
  EXPECT_LT(latency_, 10ms);
  std::string value;
  store_->ReadRange({}, [&](auto items) { value = items.value()[0].value; });
  simulation_.RunFor(10ms);
  EXPECT_EQ(value, "2");
}

TEST_F(HedgedStoreTest, SwapThatTheSilentEndpointAppliedIsNotReportedAsRefused) {
  primary_ = {.latency = 1s, .answers = false};
  EXPECT_TRUE(absl::IsUnavailable(SwapValue("", "1").status()));
  EXPECT_EQ(value_, "1");
  EXPECT_FALSE(SwapValue("", "1").value());
}

TEST_F(HedgedStoreTest, HedgeRepeatsUntilTheStoreRecoversOrThePrimaryFails) {
  primary_ = {.latency = 1s, .applies_swaps = false, .answers = false};
  hedge_ = {.latency = 50ms, .applies_swaps = false, .answers = false};
  EXPECT_FALSE(SwapValue("", "1").ok());
  EXPECT_LT(latency_, 1010ms);
  process_.Schedule(500ms, [this] { hedge_ = {}; });
  EXPECT_TRUE(SwapValue("", "1").value());
  EXPECT_LT(latency_, 600ms);
}

TEST_F(HedgedStoreTest, SlowStoreStillRefusesASwap) {
  primary_.latency = hedge_.latency = 400ms;
  EXPECT_FALSE(SwapValue("other", "1").ok());
  EXPECT_FALSE(SwapValue("other", "1").value());
}

}  // namespace
}  // namespace pairkv::hedged_store_test
