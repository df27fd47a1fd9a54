// Admission control against a modelled cluster: one queue with a fixed rate. Unlike the scenarios
// with real nodes, it can give a commit any multiple of a read's cost and latency.

#include "policy/admission_controller.h"
#include "tests/unit/client/fake_cluster.h"
#include "tests/unit/known_issue.h"

namespace pairkv {
namespace {

class QueueModelTest : public ClientTest, private AdmissionController::Handler {
 protected:
  static constexpr size_t kRequestsPerMs = 10;
  // A commit passes through the queue this often, so a trade takes nine times as long as a read.
  static constexpr size_t kCommitPassCount = 8;
  static constexpr size_t kTradesPerMs = 2;
  static constexpr size_t kReadsPerMs = 14;
  // 90% of the capacity for 3 s. The 16 operations of a millisecond take 36 passes.
  static constexpr size_t kMinPromptCount = 3000 * kRequestsPerMs * 16 / 36 * 9 / 10;

  // Of the operations that committed during one RunSteps.
  struct Totals {
    size_t prompt_count = 0;  // Within 100 ms.
    size_t late_count = 0;
    size_t trade_count = 0;  // Among both.
  };

  QueueModelTest() { EXPECT_TRUE(AwaitMap(GetClient()).ok()); }

  // Starts the operations every millisecond. A trade reads three keys, and then commits.
  Totals RunSteps(Duration duration) {
    totals_ = {};
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      const size_t count = kTradesPerMs + kReadsPerMs;
      const size_t offset = has_random_order_ ? process_.GenerateRandom() % count : 0;
      for (size_t index = 0; index < count; ++index) {
        StartOperation(/*is_trade=*/(index + offset) % count < kTradesPerMs);
      }
      simulation_.RunFor(1ms);
      ServeRequests();
    }
    return totals_;
  }

  bool has_random_order_ = false;  // Otherwise the trades of each millisecond come first.

 private:
  struct QueueEntry {
    ReceivedRequest request;
    Time arrival_time{};
    size_t pass_count = 0;
  };
  struct OperationState {
    Time start_time{};
    size_t pending_read_count = 0;
    bool has_failed = false;
  };

  std::vector<AdmissionController::ClientLoad> ListClientLoads() const override { return {load_}; }
  void BroadcastCredit() override {}
  Duration GetCommitLatency() const override { return Duration::zero(); }

  std::string DrawKey() { return std::to_string(process_.GenerateRandom()); }

  void StartOperation(bool is_trade) {
    const size_t read_count = is_trade ? 3 : 1;
    const auto state =
        std::make_shared<OperationState>(OperationState{process_.GetTime(), read_count});
    const CallOptions options{.admission_group = std::make_shared<AdmissionGroup>()};
    for (size_t index = 0; index < read_count; ++index) {
      client_->Execute({{.key = DrawKey()}}, options, [this, state, is_trade](const Result& read) {
        state->has_failed |= !read.is_committed();
        if (--state->pending_read_count > 0 || state->has_failed) return;
        is_trade ? StartCommit(state->start_time) : RecordCommit(state->start_time);
      });
    }
  }

  void StartCommit(Time start_time) {
    const std::string key = DrawKey();
    client_->Execute({{OpCode::kCheckVersion, 0, key}, {OpCode::kSet, 0, key}}, {},
                     [this, start_time](const Result& commit) {
                       EXPECT_TRUE(commit.is_committed());
                       ++totals_.trade_count;
                       RecordCommit(start_time);
                     });
  }

  void RecordCommit(Time start_time) {
    ++(process_.GetTime() - start_time > 100ms ? totals_.late_count : totals_.prompt_count);
  }

  void ServeRequests() {
    const Time now = process_.GetTime();
    for (ReceivedRequest& request : std::exchange(requests_, {})) {
      queue_.push_back({std::move(request), now});
    }
    for (size_t count = 0; count < kRequestsPerMs && !queue_.empty(); ++count) {
      QueueEntry entry = std::move(queue_.front());
      queue_.pop_front();
      // The later passes stand for messages between nodes, which are no requests.
      if (entry.pass_count++ == 0) admission_.RecordRequest(now, now - entry.arrival_time, load_);
      const ReceivedRequest& request = entry.request;
      const size_t result_count = request.DecodeOperations(/*may_be_unconfirmed=*/true).size();
      if (result_count > 1 && entry.pass_count < kCommitPassCount) {
        queue_.push_back(std::move(entry));
        continue;
      }
      FakeNode& node = *nodes_[request.node];
      node.SendCredit(request, (admission_.rate() + kNodeCount - 1) / kNodeCount,
                      node.GetBacklogState());
      SendResults(request, result_count);
    }
  }

  AdmissionController admission_{options_.tuning.admission, *this};
  AdmissionController::ClientLoad load_;
  std::deque<QueueEntry> queue_;
  Totals totals_;
};

TEST_F(QueueModelTest, KeepsTradesOnTimeWhoseCommitIsMuchSlowerThanARead) {
  RunSteps(3s);
  const Totals totals = RunSteps(3s);
  EXPECT_LT(totals.late_count, totals.prompt_count / 100);
  // The only accepted symptom is that trades take the capacity of reads.
  const size_t pass_count = totals.prompt_count + totals.trade_count * (2 + kCommitPassCount);
  EXPECT_GT(pass_count, 3000 * kRequestsPerMs * 9 / 10);
  ExpectKnownIssue(totals.prompt_count <= kMinPromptCount,
                   "the first calls of a loop iteration get the credit of the later ones");
}

TEST_F(QueueModelTest, KeepsSlowTradesOnTimeThatArriveInRandomOrder) {
  has_random_order_ = true;
  RunSteps(3s);
  const Totals totals = RunSteps(3s);
  EXPECT_GT(totals.prompt_count, kMinPromptCount);
  EXPECT_LT(totals.late_count, totals.prompt_count / 100);
}

}  // namespace
}  // namespace pairkv
