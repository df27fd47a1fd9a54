// Writes the fixtures of the current format. Those of a released version are never written again.
#include "absl/strings/str_join.h"
#include "common/check.h"
#include "tests/compatibility/fixtures/fixtures.h"

namespace pairkv {
namespace {

void WriteFixtures(const std::filesystem::path& directory) {
  using enum OpCode;
  FixtureCluster fixture;
  const auto commit = [&](std::vector<Operation> operations, const std::string& token = "") {
    const Result result = fixture.Execute(std::move(operations), {.token = token});
    PAIRKV_CHECK(result.is_committed(), "outcome={}", static_cast<int>(result.outcome));
  };
  commit({{kSet, 0, "string", "", "text"},
          {kSet, kAbsoluteTime, "expiring", "", "later", kFixtureExpiryMs},
          {kSet, 0, "deleted", "", "text"},
          {kSet, 0, "\xFFkey", "", "escaped"},
          {kHashSet, 0, "hash", "first", "1"},
          {kHashSet, 0, "hash", "deleted", "2"}});
  // The failover writes images of the data so far.
  SimCluster& cluster = fixture.cluster();
  cluster.KillProgram(*cluster.nodes().back());
  commit({{kAppend, 0, "string", "", "+suffix"},
          {kDelete, 0, "deleted"},
          {kHashDelete, 0, "hash", "deleted"},
          {kHashSet, 0, "hash", "second", "2"}});
  cluster.StartProgram(*cluster.nodes().back());
  cluster.RunFor(std::chrono::seconds(2));
  commit({{kIncrement, 0, "counter", "", "", 7}}, "token");
  // The cluster stops with log-only copies, whose base is the killed node.
  cluster.set_frame_hook([](const SimFrame& frame) {
    return frame.type == MessageType::kImageChunk ? FrameAction::kHold : FrameAction::kDeliver;
  });
  cluster.KillProgram(*cluster.nodes().front());
  cluster.RunFor(std::chrono::milliseconds(100));
  // A one-round commit needs open channels.
  for (const char key : std::string_view("abcdefghijkl")) commit({{kGet, 0, {key}}});
  // The cluster stops once the second call has returned, and before the participants sync its
  // outcome. The decision of the first one is still stored then.
  Counters& counters = cluster.clients().front()->process->counters();
  const uint64_t one_round_count = counters.Get("client_one_round_commits");
  for (const std::string_view keys : {"ghijkl", "abcdef"}) {
    std::vector<Operation> operations;
    for (const char key : keys) operations.push_back({kSet, 0, {key}, "", "committed"});
    commit(std::move(operations));
  }
  PAIRKV_CHECK(counters.Get("client_one_round_commits") == one_round_count + 2,
               "a commit took two rounds");
  fixture.Save(directory);
  WriteWholeFile(directory / kTranscriptFileName, absl::StrJoin(BuildTranscript(), "\n") + "\n");
}

}  // namespace
}  // namespace pairkv

int main(int argc, char** argv) {
  if (argc != 2 || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: pairkv_write_fixtures NEW_DIRECTORY\n");
    return 2;
  }
  pairkv::WriteFixtures(argv[1]);
  return 0;
}
