// The rules of the one-round commit. Each scenario must fail with the planted bug of its rule.
#include <gmock/gmock.h>

#include <set>

#include "common/check.h"
#include "tests/simulation/scenarios/planted_failure.h"
#include "tests/simulation/scenarios/relay_frames.h"
#include "tests/simulation/scenarios/role_fault.h"
#include "tests/simulation/scenarios/scenario.h"
#include "transaction/messages.h"

namespace pairkv::one_round_test {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kBucketCount = 3;
constexpr size_t kHome = 0;  // The index of the home's key.
constexpr size_t kReader = kParallelConfirmationClient;
// Until an overdue lock is resolved and its backup has the lazy entry.
constexpr Duration kRecoveryDuration = milliseconds(300);

// A trade of client 0 on three buckets whose pairs have no node in common.
class Trade {
 public:
  explicit Trade(OneRoundOptions options = {}) : scenario(kBucketCount, options) {
    // A one-round commit needs open channels, and so does a parallel confirmation.
    for (const std::string& key : keys) {
      for (const size_t client : {size_t{0}, kReader}) scenario.Read(key, client);
    }
    cluster.RunFor(milliseconds(200));
    cluster.set_frame_hook([this](const SimFrame& frame) {
      // A relay would replace the channel whose frames a rule holds.
      if (IsRelayHello(frame)) return FrameAction::kDrop;
      for (const auto& [action, is_match] : rules_) {
        if (is_match(frame)) return action;
      }
      return FrameAction::kDeliver;
    });
  }

  ~Trade() { cluster.set_frame_hook(nullptr); }

  SimProgram& GetPrimary(size_t index) { return scenario.GetPrimary(keys[index]); }
  SimProgram& GetBackup(size_t index) { return scenario.GetBackup(keys[index]); }

  void Start() { result_ = &scenario.StartCall(0, MakeTrade(keys), {.timeout = seconds(20)}); }
  // Applies `action` to every request of `kind` for the buckets of the keys at `indexes`.
  void InterceptRequests(RequestKind kind, const std::vector<size_t>& indexes, FrameAction action,
                         ExecuteMode mode = ExecuteMode::kPlain) {
    std::set<BucketId> buckets;
    for (const size_t index : indexes) buckets.insert(scenario.GetRoute(keys[index]).bucket);
    rules_.emplace_back(action, [=](const SimFrame& frame) {
      Request request;
      return frame.type == Request::kType && Decode(frame.payload, request) &&
             request.kind == kind && request.mode == mode && buckets.contains(request.bucket);
    });
  }
  void InterceptDecisions(const SimProgram& receiver, DecisionCode code, FrameAction action) {
    rules_.emplace_back(action, [&receiver, code](const SimFrame& frame) {
      Decision decision;
      return frame.type == Decision::kType && frame.receiver == receiver.name &&
             Decode(frame.payload, decision) && decision.code == code;
    });
  }
  // Runs the trade. The client's commit does not reach the buckets of the keys at `indexes`.
  void CommitWithoutNotifying(const std::vector<size_t>& indexes) {
    InterceptRequests(RequestKind::kFinish, indexes, FrameAction::kDrop);
    Start();
    EXPECT_EQ(scenario.WaitForResult(*result_).outcome, Outcome::kCommitted);
    cluster.RunFor(milliseconds(2));
    rules_.pop_back();
  }

  // Cuts `program` from every node, controller and client other than `exceptions`.
  void Isolate(const SimProgram& program, const std::set<const SimProgram*>& exceptions) {
    for (const auto* group : {&cluster.nodes(), &cluster.controllers(), &cluster.clients()}) {
      for (SimProgram* other : *group) {
        if (other != &program && !exceptions.contains(other)) scenario.CutLinks(program, {other});
      }
    }
  }
  // Replaces the primary of key 1, which keeps running. Only the home misses that, and reaches it.
  void ReplacePrimaryUnknownToHome() {
    SimProgram& old_primary = GetPrimary(1);
    scenario.CutLinks(GetPrimary(kHome), cluster.controllers());
    Isolate(old_primary, {&GetPrimary(kHome)});
    EXPECT_EQ(scenario.Read(keys[1], 0), "");
    EXPECT_NE(&GetPrimary(1), &old_primary);
    cluster.RunFor(milliseconds(100));
    // Gives the client the active route.
    EXPECT_EQ(scenario.Read(keys[1], 0), "");
    cluster.RunFor(milliseconds(100));
  }

  void WaitUntilZero(const SimProgram& node, size_t CopySummary::*count) {
    const auto is_zero = [&](const CopySummary& copy) { return copy.*count == 0; };
    PAIRKV_CHECK(
        cluster.RunUntil([&] { return std::ranges::all_of(node.node->SummarizeCopies(), is_zero); },
                         kFailoverTimeout),
        "{} keeps its records", node.name);
  }

  void HealCluster() {
    rules_.clear();
    scenario.HealCluster();
  }
  void ExpectCommittedOnce() {
    HealCluster();
    EXPECT_EQ(scenario.WaitForResult(*result_).outcome, Outcome::kCommitted);
    ExpectAllOrNothing(scenario, keys, Outcome::kCommitted);
    scenario.FinishAndCheck();
  }

  Scenario scenario;
  SimCluster& cluster = scenario.cluster();
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(kBucketCount);

 private:
  std::vector<std::pair<FrameAction, Scenario::FramePredicate>> rules_;
  const Scenario::PendingResult* result_ = nullptr;
};

template <size_t kLateIndex>
void RunLatePrepare() {
  Trade trade;
  trade.InterceptRequests(RequestKind::kPrepare, {kLateIndex}, FrameAction::kHold);
  trade.Start();
  trade.cluster.RunFor(kRecoveryDuration);
  EXPECT_EQ(trade.scenario.CountLocks(), 0);
  trade.ExpectCommittedOnce();  // By the retry.
}

void RunCommitThatMissesTheHome() {
  Trade trade;
  trade.CommitWithoutNotifying({kHome});
  trade.cluster.RunFor(kRecoveryDuration);
  EXPECT_EQ(trade.scenario.CountLocks(), 0);
  trade.ExpectCommittedOnce();
}

void RunLostReplyAfterRecovery() {
  Trade trade;
  trade.Start();
  trade.scenario.RunUntilFrame(MessageType::kReply, FrameAction::kHold);
  RefuseRelays(trade.scenario);
  trade.cluster.RunFor(kRecoveryDuration);
  EXPECT_EQ(trade.scenario.CountLocks(), 0);
  trade.scenario.network().ResetConnections(trade.scenario.GetClient(0).host);
  trade.cluster.RunFor(kRecoveryDuration);
  trade.ExpectCommittedOnce();
}

void RunHomeThatLosesItsCommitEntry() {
  Trade trade;
  SimProgram& home = trade.GetPrimary(kHome);
  trade.CommitWithoutNotifying({1});
  trade.scenario.CutLinks(home, {&trade.GetBackup(kHome)});
  trade.WaitUntilZero(trade.GetPrimary(1), &CopySummary::prepared_count);
  trade.cluster.CutPower(home.host);
  trade.scenario.WaitForFailover(home);
  trade.cluster.RunFor(kRecoveryDuration);
  trade.ExpectCommittedOnce();
}

void RunVoteQueryToReplacedPrimary() {
  Trade trade;
  trade.ReplacePrimaryUnknownToHome();
  trade.CommitWithoutNotifying({kHome});
  trade.cluster.RunFor(kRecoveryDuration);
  trade.ExpectCommittedOnce();
}

void RunDecisionToReplacedPrimary() {
  Trade trade;
  trade.ReplacePrimaryUnknownToHome();
  // They would replace the home too, and its successor would announce the commit again.
  for (SimProgram* controller : trade.cluster.controllers()) controller->process->Pause();
  trade.scenario.CutLinks(trade.GetPrimary(kHome), {&trade.GetPrimary(1)});
  trade.CommitWithoutNotifying({1});
  trade.cluster.RunFor(seconds(1));
  trade.ExpectCommittedOnce();
}

// The next home commits, bucket 1 forgets and then votes no, and bucket 2 is still prepared.
void RunReplacedHomeThatGetsANoVote() {
  Trade trade;
  SimProgram& old_home = trade.GetPrimary(kHome);
  SimProgram& late_node = trade.GetPrimary(2);
  trade.CommitWithoutNotifying({kHome, 1, 2});
  trade.Isolate(old_home, {&trade.GetPrimary(1), &late_node});
  old_home.process->Pause();
  trade.InterceptDecisions(late_node, DecisionCode::kAllPrepared, FrameAction::kHold);
  // With the new map, `late_node` would ignore the abort of `old_home`.
  trade.scenario.CutLinks(late_node, trade.cluster.controllers());
  trade.scenario.WaitForFailover(old_home);
  trade.WaitUntilZero(trade.GetPrimary(1), &CopySummary::prepared_count);
  trade.WaitUntilZero(trade.GetPrimary(1), &CopySummary::outcome_count);
  old_home.process->Resume();
  trade.cluster.RunFor(kRecoveryDuration);
  trade.ExpectCommittedOnce();
}

// The backup confirms a read of key 1, which arrives only after a home that has forgotten the
// commit has told the replaced primary to abort.
template <bool kIsOneRound>
void RunReadFromReplacedPrimary() {
  Trade trade(kIsOneRound ? OneRoundOptions() : OneRoundOptions{.max_load = 0});
  SimProgram& home = trade.GetPrimary(kHome);
  SimProgram& old_primary = trade.GetPrimary(1);
  SimProgram& reader = trade.scenario.GetClient(kReader);
  trade.InterceptDecisions(old_primary, DecisionCode::kCommit, FrameAction::kDrop);
  trade.InterceptDecisions(old_primary, DecisionCode::kAllPrepared, FrameAction::kDrop);
  trade.CommitWithoutNotifying({1});
  trade.scenario.network().BlockPath(old_primary.host, home.host);
  trade.InterceptRequests(RequestKind::kExecute, {1}, FrameAction::kHold,
                          ExecuteMode::kUnconfirmed);
  const auto& read =
      trade.scenario.StartCall(kReader, {MakeGet(trade.keys[1])}, {.timeout = seconds(20)});
  trade.cluster.RunFor(milliseconds(2));
  trade.Isolate(reader, {&old_primary});
  trade.Isolate(old_primary, {&reader, &home});
  trade.scenario.WaitForFailover(old_primary);
  trade.WaitUntilZero(home, &CopySummary::outcome_count);
  trade.scenario.network().UnblockPath(old_primary.host, home.host);
  trade.WaitUntilZero(old_primary, &CopySummary::prepared_count);
  trade.scenario.network().ReleaseHeldFrames();
  trade.cluster.RunFor(kRecoveryDuration);
  trade.HealCluster();
  EXPECT_EQ(trade.scenario.WaitForResult(read).results.at(0).value, "1");
  trade.ExpectCommittedOnce();
}

struct RuleScenario {
  const char* name;
  void (*run)();
  PlantedBug bug;
};

constexpr RuleScenario kRuleScenarios[] = {
    {"LatePrepareIsFenced", RunLatePrepare<1>, PlantedBug::kPrepareIgnoresFence},
    {"LatePrepareOfTheHomeIsFenced", RunLatePrepare<kHome>, PlantedBug::kPrepareIgnoresFence},
    {"OutcomeRecordIsAYesVote", RunCommitThatMissesTheHome, PlantedBug::kVoteIgnoresOutcome},
    {"LostReplyIsResolved", RunLostReplyAfterRecovery, PlantedBug::kAbortOnLostReply},
    {"OutcomeRecordIsKeptUntilTheHomeIsDurable", RunHomeThatLosesItsCommitEntry,
     PlantedBug::kAnnounceUnsyncedOutcome},
    {"ReplacedPrimaryDoesNotVote", RunVoteQueryToReplacedPrimary,
     PlantedBug::kUnconfirmedRecoveryAnswer},
    {"ReplacedPrimaryDoesNotAcknowledge", RunDecisionToReplacedPrimary,
     PlantedBug::kUnconfirmedDecisionAck},
    {"ReplacedHomeDoesNotAbort", RunReplacedHomeThatGetsANoVote,
     PlantedBug::kUnconfirmedAbortDecision},
    {"WrongAbortIsNotRead", RunReadFromReplacedPrimary<true>, PlantedBug::kReadIgnoresAbortEntry},
    {"WrongAbortOfTwoRoundsIsNotRead", RunReadFromReplacedPrimary<false>,
     PlantedBug::kReadIgnoresAbortEntry},
};

void PrintTo(const RuleScenario& scenario, std::ostream* output) { *output << scenario.name; }

class OneRoundScenario : public testing::TestWithParam<RuleScenario> {};

TEST_P(OneRoundScenario, Passes) { GetParam().run(); }

#ifdef PAIRKV_PLANTED_BUGS
TEST_P(OneRoundScenario, FailsWithPlantedBug) {
  ExpectFailureWithPlantedBug(GetParam().bug, GetParam().run);
}
#endif

INSTANTIATE_TEST_SUITE_P(, OneRoundScenario, testing::ValuesIn(kRuleScenarios),
                         testing::PrintToStringParamName());

TEST(OneRoundFaultScenario, TradeCommitsOnceWhenEachRoleFailsAtEachStep) {
  using enum MessageType;
  const std::vector<std::vector<MessageType>> steps = {
      {kRequest},         {kBatch},    {kBatchAck},   {kReply}, {kReply, kReply, kReply},
      {kReply, kRequest}, {kDecision}, {kDecisionAck}};
  VisitRoleFaults(steps, [](const RoleFault& fault) {
    Trade trade;
    trade.Start();
    fault.Inject(trade.scenario, trade.keys[kHome + fault.GetKeyOffsetFromHome()]);
    trade.cluster.RunFor(kFailoverTimeout);
    EXPECT_EQ(trade.scenario.CountLocks(), 0);
    trade.ExpectCommittedOnce();
  });
}

}  // namespace
}  // namespace pairkv::one_round_test
