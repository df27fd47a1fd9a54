// Reads of several buckets. See journal/multi-key-reads.md.
#include <set>

#include "tests/simulation/scenarios/scenario.h"

namespace pairkv::multi_read_test {
namespace {

constexpr size_t kWriter = 0;
constexpr size_t kReader = 1;

// Returns the passes that a read of the two `keys` takes on an idle cluster.
size_t CountPasses(Scenario& scenario, const std::vector<std::string>& keys) {
  size_t request_count = 0;
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    Request request;
    if (frame.type == Request::kType && Decode(frame.payload, request) &&
        request.bucket == scenario.GetRoute(keys[0]).bucket) {
      ++request_count;
    }
    return FrameAction::kDeliver;
  });
  EXPECT_TRUE(scenario.Execute(kReader, {MakeGet(keys[0]), MakeGet(keys[1])}).is_committed());
  scenario.cluster().set_frame_hook(nullptr);
  return request_count;
}

TEST(MultiReadScenario, OnlyARecentWriteCostsASecondPass) {
  Scenario scenario;
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  EXPECT_EQ(CountPasses(scenario, keys), 2);
  EXPECT_EQ(CountPasses(scenario, keys), 1);
  scenario.Write(keys[1], "1", kWriter);
  EXPECT_EQ(CountPasses(scenario, keys), 2);
  EXPECT_EQ(CountPasses(scenario, keys), 1);
  scenario.FinishAndCheck();
}

// The TTL makes every other part ask for the time of its evaluation, in a second operation.
TEST(MultiReadScenario, AWideReadWithATtlTakesOneRequestForEachNode) {
  Scenario scenario(/*bucket_count=*/256);
  std::set<BucketId> buckets;
  std::vector<Operation> reads;
  while (reads.size() < 100) {
    reads.push_back(MakeGet(
        scenario.FindKey([&](const Route& route) { return buckets.insert(route.bucket).second; })));
  }
  reads[0].code = OpCode::kGetTtl;
  scenario.Write(reads[1].key, "1", kWriter);
  EXPECT_TRUE(scenario.Execute(kReader, reads).is_committed());
  size_t request_count = 0;
  scenario.cluster().set_frame_hook([&](const SimFrame& frame) {
    Request request;
    if (frame.type == Request::kType && Decode(frame.payload, request) &&
        (request.kind == RequestKind::kExecute || request.kind == RequestKind::kReadBuckets)) {
      ++request_count;
    }
    return FrameAction::kDeliver;
  });
  const Result result = scenario.Execute(kReader, reads);
  scenario.cluster().set_frame_hook(nullptr);
  ASSERT_TRUE(result.is_committed());
  EXPECT_EQ(result.results[1].value, "1");
  EXPECT_EQ(request_count, scenario.cluster().nodes().size());
  scenario.FinishAndCheck();
}

// The trade's version in the participant is older than a write that the reader has seen there.
TEST(MultiReadScenario, APreparedWriteIsNotSettledByALaterEntry) {
  Scenario scenario{kTwoRounds};
  const std::vector<std::string> keys = scenario.FindKeysOnSeparateNodes(2);
  const BucketId participant = scenario.GetRoute(keys[1]).bucket;
  const std::string other_key =
      scenario.FindKey([&](const Route& route) { return route.bucket == participant; });
  CountPasses(scenario, keys);

  const auto& trade = scenario.StartCall(kWriter, {MakeIncrement(keys[0]), MakeIncrement(keys[1])});
  scenario.RunUntilFrame(MessageType::kVote, FrameAction::kHold);
  scenario.Write(other_key, "1", kReader);
  ASSERT_EQ(scenario.Read(other_key, kReader), "1");
  const auto& read = scenario.StartCall(kReader, {MakeGet(keys[0]), MakeGet(keys[1])});
  scenario.RunUntilFrame(MessageType::kReply, FrameAction::kDeliver);
  scenario.network().ReleaseHeldFrames();

  ASSERT_TRUE(scenario.WaitForResult(trade).is_committed());
  const Result result = scenario.WaitForResult(read);
  EXPECT_EQ(result.results.at(0).value, "1");
  EXPECT_EQ(result.results.at(1).value, "1");
  scenario.FinishAndCheck();
}

}  // namespace
}  // namespace pairkv::multi_read_test
