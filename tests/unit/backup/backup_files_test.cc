// Snapshots of one BucketState, written to and read from a backup directory.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "backup/backup_catalog.h"
#include "backup/backup_writer.h"
#include "protocol/keys.h"
#include "snapshot/bucket_snapshot.h"
#include "tests/simulation/cluster/memory_backup_storage.h"

namespace pairkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Values = std::map<std::string, std::string>;

constexpr ClusterId kClusterId = 7;

class BackupFilesTest : public testing::Test {
 protected:
  // An empty `value` deletes.
  void WriteKey(const std::string& key, const std::string& value) {
    const Mutation mutation{
        value.empty() ? MutationType::kDelete : MutationType::kPut, key, {}, value};
    ASSERT_TRUE(
        state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{EncodeToString(mutation)})));
    values_[key] = value;
    if (value.empty()) values_.erase(key);
  }
  void WriteRandomKeys(size_t count) {
    for (; count > 0; --count) {
      WriteKey(fmt::format("key{}", random_() % 500),
               std::string(random_() % 4 * 50, static_cast<char>('a' + random_() % 26)));
    }
  }

  // Writes `write_count` keys after each slice of the snapshot. The second bucket stays empty.
  BackupResult CreateBackup(size_t write_count = 0, bool is_full = false) {
    const auto writer = BackupWriter::Open(storage_, is_full).value();
    EXPECT_TRUE(writer->SetCluster(kClusterId, /*bucket_count=*/2).ok());
    const auto snapshot = BucketSnapshot::Create(state_, random_() | 1U, budget_);
    expected_values_.push_back(values_);
    WriteRandomKeys(write_count);
    snapshot->StartReading(state_, writer->GetDeltaBase(0));
    ByteBuffer records;
    while (!snapshot->ReadRecords(state_.table(), records.size() + 2000, records)) {
      WriteRandomKeys(write_count);
    }
    delta_count_ += snapshot->is_delta() ? 1 : 0;
    EXPECT_TRUE(
        writer->AddBucket(0, snapshot->is_delta(), records.view(), snapshot->summary()).ok());
    return writer->Finish(random_(), /*unix_time_ms=*/0).value();
  }

  absl::StatusOr<Values> ReadBackup(BackupNumber number) {
    const absl::StatusOr<BackupReader> reader = BackupReader::Open(storage_, number);
    if (!reader.ok()) return reader.status();
    const absl::StatusOr<BucketRecords> content = reader->ReadBucket(0);
    if (!content.ok()) return content.status();
    Values values;
    for (const EncodedRecord& record : content->records) values.emplace(record.key, record.value);
    return values;
  }

  std::vector<BackupState> ListStates(CatalogCheck check = CatalogCheck::kFileChecksums) {
    const auto items = ListBackups(storage_, check, [](uint64_t /*byte_count*/) {}).value();
    std::vector<BackupState> states(items.size());
    std::ranges::transform(items, states.begin(), &CatalogItem::state);
    return states;
  }

  std::mt19937_64 random_{1};
  SnapshotBudget budget_;
  BucketState state_;
  Values values_;
  std::vector<Values> expected_values_;  // By backup.
  size_t delta_count_ = 0;
  MemoryBackupStorage storage_;
};

TEST_F(BackupFilesTest, EveryBackupOfALongSeriesHasTheStateAtItsSnapshot) {
  WriteRandomKeys(2000);
  uint32_t max_delta_count = 0;
  for (int count = 0; count < 400; ++count) {
    // Too many changes overflow the tracker, and a restart loses it.
    WriteRandomKeys(random_() % 20 == 0 ? 1000 : random_() % 5);
    if (random_() % 20 == 0) state_.set_key_observer(nullptr);
    CreateBackup(/*write_count=*/random_() % 3);
    const BackupReader reader = BackupReader::Open(storage_, std::nullopt).value();
    max_delta_count = std::max(max_delta_count, reader.manifest().entries[0].delta_count);
  }
  for (BackupNumber number = 1; number <= expected_values_.size(); ++number) {
    ASSERT_EQ(ReadBackup(number).value(), expected_values_[number - 1]) << number;
  }
  EXPECT_THAT(ListStates(), testing::Each(BackupState::kComplete));
  EXPECT_GT(delta_count_, 300);
  EXPECT_LT(delta_count_, 390);
  EXPECT_LE(max_delta_count, 128);
  EXPECT_EQ(budget_.used_bytes, 0);
}

TEST_F(BackupFilesTest, StoresOnlyChangesWithOrWithoutTheTracker) {
  WriteRandomKeys(2000);
  EXPECT_GT(CreateBackup().stored_bytes, 30'000);
  for (const bool has_tracker : {true, false}) {
    WriteKey(values_.begin()->first, "");
    WriteKey("new", has_tracker ? "first" : "second");
    if (!has_tracker) state_.set_key_observer(nullptr);
    const BackupResult result = CreateBackup();
    EXPECT_LT(result.stored_bytes, 300);
    EXPECT_EQ(ReadBackup(result.manifest.number).value(), values_);
  }
  EXPECT_EQ(delta_count_, 1);
}

TEST_F(BackupFilesTest, NoChangedOrMissingByteGoesUnnoticed) {
  WriteKey("first", std::string(100, 'a'));
  CreateBackup();
  WriteKey("second", "b");
  ASSERT_NE(CreateBackup().manifest.parent_id, 0);
  const auto expect_damage = [&](const std::string& description) {
    EXPECT_TRUE(absl::IsDataLoss(ReadBackup(2).status())) << description;
    EXPECT_EQ(ListStates().back(), BackupState::kDamaged) << description;
  };
  for (const auto& [name, bytes] : std::map(storage_.files)) {
    for (size_t offset = 0; offset < bytes.size(); ++offset) {
      storage_.files[name] = bytes.substr(0, offset);
      expect_damage(fmt::format("{} cut at {}", name, offset));
      (storage_.files[name] = bytes)[offset] ^= 4;
      expect_damage(fmt::format("{} changed at {}", name, offset));
    }
    storage_.files.erase(name);
    if (name != FormatManifestFileName(2)) expect_damage(name + " removed");
    storage_.files[name] = bytes;
  }
  EXPECT_EQ(ReadBackup(2).value(), values_);
}

TEST_F(BackupFilesTest, InterruptedBackupIsIncompleteAndThenReplaced) {
  WriteKey("key", "value");
  CreateBackup();
  storage_.files[FormatDataFileName(2)] = "partial data";
  storage_.files["manifest.tmp"] = "partial manifest";
  EXPECT_THAT(ListStates(), ElementsAre(BackupState::kComplete, BackupState::kIncomplete));
  EXPECT_EQ(BackupReader::Open(storage_, std::nullopt)->manifest().number, 1);
  EXPECT_TRUE(absl::IsNotFound(ReadBackup(2).status()));
  WriteKey("other", "value");
  CreateBackup();
  EXPECT_EQ(ReadBackup(2).value(), values_);
}

TEST_F(BackupFilesTest, BackupAfterDamageUsesNoEarlierFile) {
  WriteRandomKeys(100);
  CreateBackup();
  storage_.files[FormatDataFileName(1)].pop_back();
  CreateBackup();
  storage_.files[FormatDataFileName(2)].back() ^= 1;
  CreateBackup(/*write_count=*/0, /*is_full=*/true);
  EXPECT_THAT(ListStates(),
              ElementsAre(BackupState::kDamaged, BackupState::kDamaged, BackupState::kComplete));
  EXPECT_EQ(ReadBackup(3).value(), values_);
}

TEST_F(BackupFilesTest, RefusesAnotherClusterAndALaterFormat) {
  CreateBackup();
  EXPECT_THAT(BackupWriter::Open(storage_, true).value()->SetCluster(kClusterId + 1, 2).ToString(),
              HasSubstr("use another directory"));
  EXPECT_THAT(ListStates(), ElementsAre(BackupState::kComplete));
  const std::string body = EncodeToString(kBackupFormatVersion + 1);
  storage_.files[FormatManifestFileName(1)] =
      fmt::format("pairkv backup manifest {:016x}\n{}", HashBytes(body), body);
  EXPECT_THAT(ReadBackup(1).status().ToString(), HasSubstr("it has backup format 4"));
  EXPECT_FALSE(BackupWriter::Open(storage_, false).ok());
}

}  // namespace
}  // namespace pairkv
