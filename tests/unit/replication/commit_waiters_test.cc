#include "replication/commit_waiters.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace pairkv {
namespace {

using testing::ElementsAre;
using Waiter = CommitWaiters::Waiter;

class CommitWaitersTest : public testing::Test {
 protected:
  void Add(CommitWaiters& waiters, BucketId bucket, std::string_view payload) {
    waiters.Add({bucket, 1}, payload, [this, bucket](CommitStatus status, std::string_view copy) {
      calls_.push_back(std::to_string(bucket) + (status == CommitStatus::kCommitted ? "+" : "-") +
                       std::string(copy));
    });
  }
  static void CallAll(const CommitWaiters& waiters, CommitStatus status) {
    waiters.Visit([status](const Waiter& waiter) { waiter.Call(status); });
  }

  std::vector<std::string> calls_;
};

// Payloads of odd sizes leave the following callbacks unaligned.
TEST_F(CommitWaitersTest, CallsInOrderWithCopiesOfThePayloads) {
  CommitWaiters waiters;
  std::string payload = "abc";
  Add(waiters, 1, payload);
  payload.assign(10'001, 'x');
  Add(waiters, 2, payload);
  Add(waiters, 3, {});
  CallAll(waiters, CommitStatus::kCommitted);
  EXPECT_THAT(calls_, ElementsAre("1+abc", "2+" + payload, "3+"));
}

TEST_F(CommitWaitersTest, WaitersOutliveTheQueueThatTheyCameFrom) {
  CommitWaiters even;
  CommitWaiters odd;
  {
    CommitWaiters all;
    for (BucketId bucket = 0; bucket < 4; ++bucket) Add(all, bucket, std::string(bucket, 'p'));
    all.Visit(
        [&](const Waiter& waiter) { (waiter.bucket().bucket % 2 == 0 ? even : odd).Add(waiter); });
  }
  even.TakeAll(odd);
  EXPECT_TRUE(odd.empty());
  CallAll(even, CommitStatus::kEpochEnded);
  EXPECT_THAT(calls_, ElementsAre("0-", "2-pp", "1-p", "3-ppp"));
}

}  // namespace
}  // namespace pairkv
