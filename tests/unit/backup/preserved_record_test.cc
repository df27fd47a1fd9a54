// Snapshots of a bucket whose large values change in small parts.
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "snapshot/bucket_snapshot.h"
#include "snapshot/encoded_record.h"

namespace pairkv {
namespace {

using enum MutationType;

void ApplyMutation(BucketState& state, const Mutation& mutation, ByteBuffer* undo = nullptr) {
  const std::string mutations = EncodeToString(mutation);
  ASSERT_TRUE(state.Apply(EncodeToString(EntryType::kWrite, WriteEntry{mutations}), undo));
}

// One in eight is rolled back.
void ApplyRandomMutation(BucketState& state, std::mt19937& random) {
  const size_t key = random() % 12;
  MutationType type = key % 2 == 0 ? kAppend : kHashPut;
  if (random() % 4 == 0) type = random() % 2 == 0 ? kSetExpiry : kHashDelete;
  if (random() % 40 == 0) type = random() % 2 == 0 && key % 2 == 0 ? kPut : kDelete;
  const bool is_reverted = random() % 8 == 0;
  ByteBuffer undo;
  ApplyMutation(state,
                {type, std::to_string(key), std::to_string(random() % (1 + key * key)),
                 std::string(random() % 1500, static_cast<char>(random())), random() % 3},
                &undo);
  ASSERT_TRUE(!is_reverted || state.Revert(undo.view()));
}

TEST(PreservedRecordTest, SnapshotIsUnchangedByRandomMutations) {
  std::mt19937 random(1);
  SnapshotBudget budget;
  BucketState state;
  std::map<std::string, std::string> records;
  ChangeCursor base;
  for (int round = 0; round < 1000; ++round) {
    const auto snapshot = BucketSnapshot::Create(state, /*new_tracker_id=*/round + 1, budget);
    std::map<std::string, std::string> expected;
    state.table().records().VisitAll([&](const Record& record) {
      ByteBuffer bytes;
      EncodeRecord(record, bytes);
      expected.emplace(record.GetKey(), bytes.view());
    });
    snapshot->StartReading(state, round % 2 == 0 ? base : ChangeCursor());
    ByteBuffer output;
    do {
      for (size_t count = random() % 20; count > 0; --count) ApplyRandomMutation(state, random);
    } while (!snapshot->ReadRecords(state.table(), output.size() + 1, output));
    if (!snapshot->is_delta()) records.clear();
    const std::vector<EncodedRecord> parsed = ParseRecords(output.view()).value();
    for (const EncodedRecord& record : parsed) {
      records.erase(std::string(record.key));
      if (!record.is_tombstone()) records.emplace(record.key, record.bytes);
    }
    ASSERT_TRUE(records == expected) << round;
    base = snapshot->summary().cursor;
  }
  EXPECT_EQ(budget.used_bytes, 0);
}

TEST(PreservedRecordTest, ChangedFieldDoesNotCopyItsHash) {
  SnapshotBudget budget;
  BucketState state;
  ApplyMutation(state, {kHashPut, "hash", "large", std::string(1'000'000, 'v')});
  const auto snapshot = BucketSnapshot::Create(state, /*new_tracker_id=*/1, budget);
  for (int count = 0; count < 100; ++count) {
    ApplyMutation(state, {kHashPut, "hash", "counter", std::to_string(count)});
  }
  EXPECT_LT(budget.used_bytes, 1000);
}

}  // namespace
}  // namespace pairkv
