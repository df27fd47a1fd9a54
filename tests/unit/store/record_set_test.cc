#include "store/record_set.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace pairkv {
namespace {

class RecordSetTest : public testing::Test {
 protected:
  // Inserts `key` if it is absent, and otherwise erases it.
  void ToggleKey(const std::string& key) {
    const uint64_t hash = records_.HashKey(key);
    const Record* record = records_.Find(key, hash);
    ASSERT_EQ(record != nullptr, model_.contains(key)) << key;
    if (record != nullptr) {
      records_.Erase(*record, hash);
      model_.erase(key);
    } else {
      records_.Insert(Record(key, {ValueType::kString}), hash);
      model_.insert(key);
    }
  }

  std::mt19937 random_{1};
  RecordSet records_;
  std::set<std::string> model_;
};

TEST_F(RecordSetTest, MatchesReferenceModelThroughGrowthAndSplits) {
  for (const size_t key_count : {5, 100, 60'000}) {
    for (int step = 0; step < 100'000; ++step) ToggleKey(std::to_string(random_() % key_count));
    std::multiset<std::string> visited;
    records_.VisitAll([&](const Record& record) { visited.emplace(record.GetKey()); });
    EXPECT_TRUE(visited == std::multiset(model_.begin(), model_.end())) << key_count;
    EXPECT_EQ(records_.size(), model_.size());
  }
}

TEST_F(RecordSetTest, KeysWithEqualHashesAreFoundAndScannedTogether) {
  for (const uint64_t hash : {uint64_t{0}, ~uint64_t{0}}) {
    RecordSet records;
    for (int index = 0; index < 100; ++index) {
      records.Insert(Record(std::to_string(index), {ValueType::kString}), hash);
    }
    for (int index = 0; index < 100; index += 2) {
      records.Erase(*records.Find(std::to_string(index), hash), hash);
    }
    for (int index = 0; index < 100; ++index) {
      EXPECT_EQ(records.Find(std::to_string(index), hash) != nullptr, index % 2 == 1) << index;
    }
    ScanCursor cursor;
    int visit_count = 0;
    records.Scan(cursor, [&](const Record& /*record*/) { return ++visit_count == 0; });
    EXPECT_EQ(visit_count, 50);
    EXPECT_TRUE(cursor.HasPassed(hash));
  }
}

TEST_F(RecordSetTest, ScanVisitsEachLastingKeyOnceWhileTheSetGrows) {
  std::map<std::string, int> visit_counts;
  for (int index = 0; index < 3000; ++index) ToggleKey("lasting" + std::to_string(index));
  for (ScanCursor cursor; !cursor.is_at_end;) {
    records_.Scan(cursor, [&](const Record& record) {
      EXPECT_FALSE(cursor.HasPassed(records_.HashKey(record.GetKey())));
      EXPECT_EQ(++visit_counts[std::string(record.GetKey())], 1);
      return random_() % 20 != 0;
    });
    for (int step = 0; step < 50; ++step) ToggleKey(std::to_string(random_() % 100'000));
  }
  EXPECT_GT(records_.size(), 20'000);
  for (int index = 0; index < 3000; ++index) {
    EXPECT_EQ(visit_counts["lasting" + std::to_string(index)], 1);
  }
}

TEST_F(RecordSetTest, SlotsTakeAtMost13BytesForEachRecordAtEverySize) {
  constexpr size_t kSetCount = 64;
  for (const size_t set_count : {kSetCount, size_t{1}}) {
    std::vector<RecordSet> sets(set_count);
    for (size_t count = 1; count <= 200'000; ++count) {
      const std::string key = std::to_string(count);
      RecordSet& set = sets[count % set_count];
      set.Insert(Record(key, {ValueType::kString}), set.HashKey(key));
      if (count < 100 * kSetCount || count % 50 != 0) continue;
      size_t slot_count = 0;
      for (const RecordSet& each : sets) slot_count += each.GetSlotCount();
      ASSERT_LE(slot_count * sizeof(Record), 13 * count) << count;
    }
  }
}

}  // namespace
}  // namespace pairkv
