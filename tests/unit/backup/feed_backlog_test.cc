#include "snapshot/feed_backlog.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace pairkv {
namespace {

struct RandomChangeLog {
  ChangeLog log{{.start = {1, 100}}};
  std::map<uint64_t, uint64_t> times_ms;  // By the end offset of each record.
};

std::vector<RandomChangeLog> GenerateChangeLogs(std::mt19937_64& random) {
  std::vector<RandomChangeLog> logs(20);
  for (uint64_t time_ms = 1; time_ms <= 300; ++time_ms) {
    auto& [log, times_ms] = logs[random() % (1 + random() % logs.size())];
    log.AppendRecord({.time_ms = time_ms, .mutations = std::string(random() % 3000, 'x')});
    times_ms[log.GetEnd().offset] = time_ms;
  }
  return logs;
}

TEST(FeedBacklogTest, EachReplyIsFullAndHasTheOldestRecords) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    const std::vector<RandomChangeLog> logs = GenerateChangeLogs(random);
    std::vector<BacklogRead> reads;
    for (const auto& [log, times_ms] : logs) reads.push_back({&log, 100});
    for (uint64_t min_next_time_ms = 0; min_next_time_ms != UINT64_MAX;) {
      const size_t max_bytes = 1 + random() % 20'000;
      SelectOldestRecords(reads, max_bytes);
      size_t byte_count = 0;
      uint64_t max_sent_time_ms = 0;
      min_next_time_ms = UINT64_MAX;
      for (size_t index = 0; index < logs.size(); ++index) {
        BacklogRead& read = reads[index];
        byte_count += read.byte_count;
        read.offset += read.byte_count;
        const auto& times_ms = logs[index].times_ms;
        const auto next = times_ms.upper_bound(read.offset);
        read.partial_bytes =
            read.offset - (next == times_ms.begin() ? 100 : std::prev(next)->first);
        if (next != times_ms.begin())
          max_sent_time_ms = std::max(max_sent_time_ms, std::prev(next)->second);
        if (next == times_ms.end()) continue;
        ASSERT_EQ(read.next_time_ms, next->second);
        min_next_time_ms = std::min(min_next_time_ms, next->second);
      }
      ASSERT_LT(max_sent_time_ms, min_next_time_ms);
      ASSERT_TRUE(min_next_time_ms == UINT64_MAX ? byte_count <= max_bytes
                                                 : byte_count == max_bytes);
    }
  }
}

TEST(FeedBacklogTest, WrongCursorsStayWithinTheLogs) {
  std::mt19937_64 random(1);
  const std::vector<RandomChangeLog> logs = GenerateChangeLogs(random);
  for (int count = 0; count < 500; ++count) {
    std::vector<BacklogRead> reads;
    for (const auto& [log, times_ms] : logs) {
      reads.push_back({&log, 100 + random() % (log.bytes.size() + 1), random() >> random() % 64,
                       random() % 2 == 0});
    }
    SelectOldestRecords(reads, 10'000);
    size_t byte_count = 0;
    for (const BacklogRead& read : reads) {
      ASSERT_LE(read.offset + read.byte_count, read.log->GetEnd().offset);
      byte_count += read.byte_count;
    }
    ASSERT_EQ(byte_count, 10'000);
  }
}

}  // namespace
}  // namespace pairkv
