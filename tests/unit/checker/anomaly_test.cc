// A minimal history for each anomaly, next to the closest valid one.
#include <gmock/gmock.h>

#include "checker/checker.h"
#include "tests/unit/checker/history_builder.h"

namespace pairkv::checker {
namespace {

using ::testing::HasSubstr;
using enum Anomaly;
using enum Outcome;

class AnomalyTest : public testing::Test {
 protected:
  Transaction& Add(int64_t start_us, int64_t end_us, const std::vector<Step>& steps,
                   Outcome outcome = kCommitted) {
    return AddCall(history_, start_us, end_us, steps, outcome);
  }

  // Expects the history to be valid without its last call, and to show `anomaly` with it.
  void ExpectLastCallCauses(Anomaly anomaly) {
    const CheckReport report = CheckHistory(history_, options_);
    EXPECT_THAT(report.violations, testing::Contains(testing::Field(&Violation::anomaly, anomaly)))
        << report.ToString();
    history_.transactions.pop_back();
    ExpectValid();
  }

  void ExpectValid() {
    const CheckReport report = CheckHistory(history_, options_);
    EXPECT_TRUE(report.ok()) << report.ToString();
  }

  History history_;
  CheckOptions options_;
};

TEST_F(AnomalyTest, StaleRead) {
  Add(0, 1, {Set("x", "a", 1)});
  Add(2, 5, {Set("x", "b", 2)});
  Add(5, 6, {Get("x", "a", 1)});
  Add(6, 7, {Get("x", "a", 1)});
  const std::string text = CheckHistory(history_).ToString();
  EXPECT_THAT(text, HasSubstr("read x before the next one wrote it"));
  EXPECT_THAT(text, HasSubstr("ended before the next one started"));
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, UnconfirmedReadMayBeStaleButItsFailureMayNot) {
  Add(0, 1, {Set("x", "a", 1)});
  Add(2, 3, {Set("x", "b", 2)});
  Add(4, 5, {Get("x", "a", 1)}).may_be_stale = true;
  Add(6, 7, {Check(OpCode::kCheckVersion, "x", 2, Get("x", "a", 1).result)}, kCheckFailed)
      .may_be_stale = true;
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, UnconfirmedReadOfAnUncommittedValue) {
  Add(0, 9, {Set("x", "a")}, kUnavailable);
  Add(1, 2, {Get("x", "a", 1)}).may_be_stale = true;
  ExpectLastCallCauses(kFailedWriteVisible);
}

TEST_F(AnomalyTest, CommitBasedOnAnotherValueOfTheCheckedVersion) {
  Add(0, 1, {Set("x", "kept", 1)});
  for (const char* assumed_value : {"kept", "lost"}) {
    Add(2, 3, {Check(OpCode::kCheckVersion, "x", 1)}).accesses[0].value =
        ComputeDigest(assumed_value);
  }
  ExpectLastCallCauses(kDivergentValues);
}

TEST_F(AnomalyTest, ProvisionalFailures) {
  const auto add_failure = [&](int64_t checked_version, const std::string& value,
                               ProvisionalVersion version) -> Transaction& {
    const OperationResult current = Get("x", value, version.Encode().value_or(0)).result;
    return Add(2, 3, {Check(OpCode::kCheckVersion, "x", checked_version, current)}, kCheckFailed);
  };
  Add(0, 9, {Set("x", "lost")}, kUnavailable);
  Add(0, 9, {Set("x", "kept", 5)});
  add_failure(0, "lost", {.epoch = 1, .index = 5});
  add_failure(0, "kept", {.epoch = 2, .index = 5});

  add_failure(0, "kept", {.epoch = 1, .index = 5});
  ExpectLastCallCauses(kDivergentValues);
  add_failure(0, "never written", {.epoch = 2, .index = 6});
  ExpectLastCallCauses(kUnexplainedValue);
  add_failure(5, "kept", {.epoch = 2, .index = 5});
  ExpectLastCallCauses(kWrongCheckResult);
  add_failure(0, "kept", {.epoch = 2, .index = 5}).accepts_provisional_version = false;
  ExpectLastCallCauses(kProvisionalResult);
}

TEST_F(AnomalyTest, ProvisionalReads) {
  const auto add_read = [&](const std::string& value, Epoch epoch) -> Transaction& {
    const uint64_t version = ProvisionalVersion{epoch, 5}.Encode().value_or(0);
    Transaction& read = Add(2, 3, {Get("x", value, version)});
    read.may_be_stale = true;
    read.accesses[0].flags = kAcceptProvisional;
    return read;
  };
  Add(0, 9, {Set("x", "lost")}, kUnavailable);
  Add(0, 9, {Set("x", "kept", 5)});
  add_read("lost", 1);

  add_read("kept", 1);
  ExpectLastCallCauses(kDivergentValues);
  add_read("never written", 2);
  ExpectLastCallCauses(kUnexplainedValue);
  add_read("kept", 2).accesses[0].flags = 0;
  ExpectLastCallCauses(kProvisionalResult);
  add_read("kept", 2).may_be_stale = false;
  ExpectLastCallCauses(kProvisionalResult);
}

TEST_F(AnomalyTest, ReadOfFutureWrite) {
  Add(5, 6, {Set("x", "a", 1)});
  Add(0, 4, {Get("x", "a", 1)});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, SkewExcusesOnlyOtherClocks) {
  options_.max_clock_skew = Duration(10);
  Add(0, 1, {Set("x", "a", 1)});
  Add(2, 3, {Set("x", "b", 2)});
  Add(13, 14, {Get("x", "a", 1)}).clock_id = 1;
  Add(14, 15, {Get("x", "a", 1)}).clock_id = 1;
  ExpectLastCallCauses(kDependencyCycle);
  Add(4, 5, {Get("x", "a", 1)});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, FracturedRead) {
  Add(0, 9, {Set("x", "a", 1), Set("y", "a", 1)});
  Add(0, 9, {Get("x", "a", 1), GetAbsent("y")});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, WriteSkew) {
  Add(0, 9, {GetAbsent("x"), Set("y", "a", 1)});
  Add(0, 9, {GetAbsent("y"), Set("x", "b", 1)});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, LostUpdate) {
  Add(0, 1, {Set("x", "a", 1)});
  Add(2, 9, {Check(OpCode::kCheckVersion, "x", 1), Set("x", "b", 2)});
  Add(2, 9, {Check(OpCode::kCheckVersion, "x", 1), Set("x", "c", 3)});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, LostUpdateOfHashField) {
  Add(0, 1, {OnField(Set("h", "a", 1), "f")});
  Add(2, 3, {OnField(Set("h", "z", 2), "other")});
  Add(4, 9, {OnField(Get("h", "a", 2), "f"), OnField(Set("h", "b", 3), "f")});
  Add(4, 9, {OnField(Get("h", "a", 3), "f"), OnField(Set("h", "c", 4), "f")});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, FailedCheckIsARead) {
  Add(0, 1, {Set("x", "a", 1)});
  Add(2, 3, {Set("x", "b", 2)});
  Add(4, 5, {Check(OpCode::kCheckVersion, "x", 2, Get("x", "a", 1).result)}, kCheckFailed);
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, WrongCheckResults) {
  Add(0, 1, {Increment("x", 5, 5, 1)});
  Add(2, 3, {Check(OpCode::kCheckMin, "x", 5, Get("x", "5", 1).result)}, kCheckFailed);
  ExpectLastCallCauses(kWrongCheckResult);
  Add(2, 3, {Check(OpCode::kCheckMin, "x", 6), Increment("x", -6, -1, 2)});
  ExpectLastCallCauses(kWrongCheckResult);
}

TEST_F(AnomalyTest, AbsentReadsAroundDeletes) {
  Add(0, 1, {Set("x", "a", 1)});
  Add(2, 3, {Get("x", "a", 1), Delete("x")});
  Add(4, 5, {GetAbsent("x")});
  Add(6, 7, {Set("x", "b", 3)});
  Add(8, 9, {GetAbsent("x")});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, OnlyTheLastWriteOfATransactionIsVisible) {
  Add(0, 1, {Set("x", "a", 1), Delete("x"), Set("x", "b", 1)});
  Add(2, 3, {Get("x", "b", 1)});
  Add(2, 3, {Get("x", "a", 1)});
  ExpectLastCallCauses(kDivergentValues);
}

TEST_F(AnomalyTest, DeletedValueReturns) {
  Add(0, 1, {Set("x", "a", 1)});
  Add(2, 3, {Delete("x")});
  Add(4, 5, {Get("x", "a", 1)});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, ExpiredValueReturns) {
  Add(0, 1, {Set("x", "a", 1, /*ttl_ms=*/1)});
  Add(2, 3, {Get("x", "a", 1)});
  Add(4, 5, {GetAbsent("x")});
  Add(6, 7, {Get("x", "a", 1)});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, FailedWriteIsVisible) {
  Add(0, 1, {Set("x", "a"), Append("list:l", "a ")}, kConflict);
  Add(0, 1, {Get("x", "other")}, kUnavailable);
  options_.min_self_conflict_latency = {};
  Add(2, 3, {Get("x", "a", 1)});
  ExpectLastCallCauses(kFailedWriteVisible);
  Add(2, 3, {Get("list:l", "a ")});
  ExpectLastCallCauses(kFailedWriteVisible);
}

TEST_F(AnomalyTest, UnknownWriteMayApplyLateButNotPartly) {
  Add(0, 1, {Set("x", "a", 1), Set("y", "a", 1)});
  Add(2, 3, {Set("x", "b"), Set("y", "b"), Append("list:l", "b ")}, kUnknown);
  Add(4, 5, {Get("x", "a", 1), GetAbsent("list:l")});
  Add(6, 7, {Get("x", "b", 2)});
  Add(8, 9, {Get("y", "a", 1)});
  ExpectLastCallCauses(kDependencyCycle);
  Add(8, 9, {GetAbsent("list:l")});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, WriteAppliesTwice) {
  Add(0, 1, {Set("x", "a", 1), Append("list:l", "a ")});
  Add(2, 3, {Get("x", "a", 2)});
  ExpectLastCallCauses(kDuplicateWrite);
  Add(2, 3, {Get("list:l", "a a ")});
  ExpectLastCallCauses(kDuplicateWrite);
}

TEST_F(AnomalyTest, DivergentValues) {
  Add(0, 9, {Set("x", "a", 1), Append("list:l", "a ")});
  Add(0, 9, {Append("list:l", "b ")});
  Add(0, 9, {Get("list:l", "a b ")});
  Add(0, 9, {Get("list:l", "b ")});
  ExpectLastCallCauses(kDivergentValues);
  Add(0, 9, {Get("x", "b", 1)});
  ExpectLastCallCauses(kDivergentValues);
}

TEST_F(AnomalyTest, AcknowledgedAppendIsLost) {
  Add(0, 1, {Append("list:l", "a ")});
  Add(2, 3, {Append("list:l", "b ")});
  Add(4, 5, {Get("list:l", "b ")});
  ExpectLastCallCauses(kDependencyCycle);
}

TEST_F(AnomalyTest, ValueFromNowhereNeedsPreloadedKeys) {
  Add(0, 1, {Get("x", "a", 7)});
  ExpectLastCallCauses(kUnexplainedValue);
  options_.keys_start_absent = false;
  Add(0, 1, {Get("x", "a", 7)});
  Add(2, 3, {Get("x", "b", 8)});
  ExpectLastCallCauses(kUnexplainedValue);
}

TEST_F(AnomalyTest, TransactionMissesItsOwnWrite) {
  Add(0, 1, {Set("x", "a", 1), Get("x", "b", 1)});
  ExpectLastCallCauses(kInternalRead);
  Add(0, 1, {Append("list:l", "a "), GetAbsent("list:l")});
  ExpectLastCallCauses(kInternalRead);
}

TEST_F(AnomalyTest, UnknownIncrementAppliesAtMostOnce) {
  Add(0, 1, {Increment("x", 5, 5, 1)});
  Add(2, 3, {Increment("x", 10)}, kUnknown);
  Add(4, 5, {Increment("x", 1, 9, 3)});
  ExpectLastCallCauses(kWrongIncrement);
  Add(4, 5, {Increment("x", 1, 16, 3)});
  Add(6, 7, {Increment("x", 1, 27, 5)});
  ExpectLastCallCauses(kWrongIncrement);
}

TEST_F(AnomalyTest, ReplayReturnsTheFirstResult) {
  Add(0, 1, {Increment("x", 1)}, kUnknown).token = "t";
  Add(2, 3, {Increment("x", 1, 2, 2)});
  Add(4, 5, {Increment("x", 1, 1, 1)}).token = "t";
  Add(6, 7, {Increment("x", 1, 3, 3)}).token = "t";
  ExpectLastCallCauses(kReplayMismatch);
  Add(6, 7, {Increment("x", 1)}, kConflict).token = "t";
  ExpectLastCallCauses(kReplayMismatch);
}

TEST_F(AnomalyTest, SumIsNotConserved) {
  Add(0, 1, {Increment("x", -3), Increment("y", 3)}, kUnknown);
  Add(2, 3, {Get("x", "-3", 1), GetAbsent("y")}).expected_sum = 0;
  ExpectLastCallCauses(kNotConserved);
}

TEST_F(AnomalyTest, ConflictNeedsALockHolder) {
  options_.max_lock_retention = Duration(10);
  Add(0, 5, {Set("x", "a", 1), Set("y", "a", 1)});
  Add(15, 16, {Set("y", "b"), Set("z", "b")}, kConflict);
  Add(0, 5, {Set("v", "c"), Set("w", "c")}, kConflict);
  ExpectLastCallCauses(kFalseConflict);
  Add(16, 17, {Set("x", "c")}, kConflict);
  ExpectLastCallCauses(kFalseConflict);
}

TEST_F(AnomalyTest, OutageOutlastsItsBound) {
  options_.max_outage = Duration(10);
  history_.faults.push_back({20, 30, "pause"});
  Add(15, 25, {Set("x", "a")}, kUnknown);
  Add(40, 50, {Set("x", "b")}, kUnavailable);
  Add(41, 50, {Set("x", "c")}, kUnavailable);
  ExpectLastCallCauses(kOutage);
  Add(0, 19, {Set("x", "c")}, kUnknown);
  ExpectLastCallCauses(kOutage);
}

}  // namespace
}  // namespace pairkv::checker
