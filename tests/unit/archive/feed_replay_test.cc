#include "archive/feed_replay.h"

#include <gmock/gmock.h>

#include "archive/archive_writer.h"
#include "archive/event_json.h"
#include "archive/rollback_plan.h"
#include "backup/backup_writer.h"
#include "backup/json_lines.h"
#include "tests/unit/archive/faulty_storage.h"

namespace pairkv {
namespace {

constexpr uint32_t kReplayBucketCount = 4;

using KeyLines = std::map<std::string, std::string>;  // As exported, by stored key.

// A cluster of key tables, with its backups and its feed. Each event takes 1 ms.
class FeedReplayTest : public testing::Test {
 protected:
  Mutation DrawMutation() {
    using enum MutationType;
    constexpr std::array kTypes = {kPut,     kDelete,  kAppend,    kSetExpiry,
                                   kHashPut, kHashPut, kHashDelete};
    const auto draw_text = [&](const char* prefix, size_t count) -> std::string_view {
      return texts_.emplace_back(prefix + std::to_string(random_() % count));
    };
    return {kTypes[random_() % kTypes.size()], draw_text(random_() % 2 == 0 ? "a:" : "b:", 12),
            draw_text("field", 3), draw_text("value", 1000),
            random_() % 2 * (5000 + random_() % 9)};
  }

  void AddEvent(FeedEventKind kind = FeedEventKind::kClientWrite) {
    const FeedTimestamp start = position_.watermark;
    FeedEvent event{kind, position_.watermark += 1000};
    for (size_t count = 1 + random_() % 3; count > 0; --count) {
      const Mutation mutation = DrawMutation();
      const BucketId bucket = ComputeBucket(mutation.key, kReplayBucketCount);
      const uint64_t version = ++position_.buckets[bucket].max_version;
      tables_[bucket].Apply(mutation, version, {});
      event.parts.push_back(
          {bucket, version, kind == FeedEventKind::kGap ? "" : EncodeToString(mutation)});
    }
    NewBlock block{start, position_};
    Encoder(block.events).Write(event);
    ASSERT_TRUE(writer_.AppendBlock(block).ok());
    for (const KeyTable& table : tables_)
      AddLines(*ParseRecords(EncodeTable(table)), states_[event.timestamp]);
  }
  void AddEvents(size_t count) {
    for (; count > 0; --count) AddEvent();
  }

  void CreateBackup() {
    const auto writer = BackupWriter::Open(backups_, false).value();
    ASSERT_TRUE(writer->SetCluster(1, kReplayBucketCount).ok());
    for (BucketId bucket = 0; bucket < kReplayBucketCount; ++bucket) {
      const KeyTable& table = tables_[bucket];
      const SnapshotSummary summary{
          {table.records().size(), table.user_key_count(), table.encoded_byte_count()},
          position_.buckets[bucket].max_version};
      ASSERT_TRUE(writer->AddBucket(bucket, false, EncodeTable(table), summary).ok());
    }
    ASSERT_TRUE(writer->Finish(random_(), static_cast<int64_t>(position_.watermark / 1000)).ok());
  }

  // The replay's buffers are so small that it uses its temporary file.
  absl::Status OpenReplay(BackupNumber number, FeedTimestamp until, KeySelection selection = {}) {
    backup_ = BackupReader::Open(backups_, number).value();
    auto replay =
        FeedReplay::Create(archive_, backup_->manifest(), UINT64_MAX, std::move(selection), 400);
    if (!replay.ok()) return replay.status();
    replay_ = *std::move(replay);
    return replay_->ReadEvents(until, [](const FeedEvent&, bool, bool) {});
  }

  KeyLines ReadState(FeedTimestamp until) {
    BackupReader reader = backup_.value();
    replay_->ExtendBackup(reader, until);
    KeyLines lines;
    for (BucketId bucket = 0; bucket < kReplayBucketCount; ++bucket) {
      AddLines(reader.ReadBucket(bucket).value().records, lines);
    }
    return lines;
  }

  static std::string EncodeTable(const KeyTable& table) {
    ByteBuffer output;
    table.records().VisitAll([&](const Record& record) { EncodeRecord(record, output); });
    return std::string(output.view());
  }
  static void AddLines(const std::vector<EncodedRecord>& records, KeyLines& lines) {
    for (const EncodedRecord& record : records) {
      EXPECT_TRUE(lines.emplace(record.key, FormatJsonLine(record)).second) << record.key;
    }
  }

  std::mt19937_64 random_{1};
  std::deque<std::string> texts_;
  std::array<KeyTable, kReplayBucketCount> tables_;
  FeedPosition position_{1, 1000, std::vector<FeedPosition::BucketPosition>(kReplayBucketCount)};
  std::map<FeedTimestamp, KeyLines> states_;
  FaultyStorage backups_;
  FaultyStorage archive_;
  ArchiveWriter writer_ = ArchiveWriter::Open(archive_, 1, {.max_block_count = 16}).value();
  std::optional<BackupReader> backup_;
  std::unique_ptr<FeedReplay> replay_;
};

TEST_F(FeedReplayTest, EveryTimeHasItsState) {
  for (int count = 0; count < 5; ++count) {
    AddEvents(50);
    CreateBackup();
  }
  for (const auto& [timestamp, expected] : states_) {
    const absl::StatusOr<BackupNumber> newest = FindBackupBefore(backups_, timestamp);
    ASSERT_EQ(newest.value_or(0), (timestamp - 2000) / 50'000);
    for (BackupNumber number = 1; number <= newest.value_or(0); ++number) {
      ASSERT_EQ(OpenReplay(number, timestamp), absl::OkStatus());
      ASSERT_EQ(ReadState(timestamp), expected) << number << " " << timestamp;
    }
  }
}

TEST_F(FeedReplayTest, LaterTransactionInABackupIsFound) {
  AddEvents(40);
  CreateBackup();
  const FeedTimestamp cut_time = position_.watermark;
  AddEvents(10);
  const BackupReader backup = BackupReader::Open(backups_, 1).value();
  for (const auto& [timestamp, state] : states_) {
    EXPECT_EQ(HasTransactionAfter(archive_, backup.manifest(), timestamp), timestamp < cut_time);
  }
}

TEST_F(FeedReplayTest, GapIsRefusedUnlessTheBackupFollowsIt) {
  AddEvents(10);
  CreateBackup();
  AddEvents(10);
  const FeedTimestamp before_gap = position_.watermark;
  AddEvent(FeedEventKind::kGap);
  CreateBackup();
  AddEvents(10);
  EXPECT_THAT(OpenReplay(1, position_.watermark).ToString(), testing::HasSubstr("has a gap"));
  for (const auto& [number, until] :
       {std::pair(1, before_gap), std::pair(2, position_.watermark)}) {
    ASSERT_EQ(OpenReplay(number, until), absl::OkStatus());
    EXPECT_EQ(ReadState(until), states_[until]);
  }
}

TEST_F(FeedReplayTest, BackupBeforeThePrunedPartIsRefused) {
  AddEvents(10);
  CreateBackup();
  AddEvents(60);
  CreateBackup();
  AddEvents(10);
  ASSERT_TRUE(writer_.PruneSegments(20'000).ok());
  EXPECT_TRUE(absl::IsOutOfRange(OpenReplay(1, position_.watermark)));
  EXPECT_EQ(OpenReplay(2, position_.watermark), absl::OkStatus());
}

TEST_F(FeedReplayTest, RollbackPlanHasExactlyTheDifferences) {
  AddEvents(50);
  CreateBackup();
  AddEvents(100);
  ASSERT_EQ(OpenReplay(1, position_.watermark, {{"a:"}, {"b:1"}}), absl::OkStatus());
  const KeyLines& current = states_[position_.watermark];
  for (FeedTimestamp target = 51'000; target <= position_.watermark; target += 1000) {
    KeyLines result = current;
    const auto apply_write = [&](const ImportedKey& key, bool exists, bool shrinks) {
      EXPECT_EQ(exists, current.contains(key.key));
      std::string fields;
      for (const auto& field : key.fields) fields += EncodeToString(field);
      const std::string line =
          FormatJsonLine({.key = key.key,
                          .type = fields.empty() ? ValueType::kString : ValueType::kHash,
                          .expiry_ms = key.expiry_ms,
                          .value = fields.empty() ? key.value : fields});
      const auto is_persistent_string = [](const std::string& text) {
        return text.find("\"hash\"") == std::string::npos &&
               text.find("expires_at_ms") == std::string::npos;
      };
      if (key.is_absent || !exists) {
        EXPECT_EQ(shrinks, key.is_absent);
      } else if (is_persistent_string(line) && is_persistent_string(current.at(key.key))) {
        EXPECT_EQ(shrinks, line.size() < current.at(key.key).size());
      }
      if (key.is_absent) {
        EXPECT_EQ(result.erase(key.key), 1);
      } else {
        EXPECT_NE(std::exchange(result[key.key], line), line);
      }
      return absl::OkStatus();
    };
    ASSERT_TRUE(PlanRollback(backup_.value(), *replay_, target, 0, apply_write).ok());
    const auto is_selected = [](const auto& item) {
      return item.first[0] == 'a' || item.first == "b:1";
    };
    KeyLines expected = current;
    std::erase_if(expected, is_selected);
    std::ranges::copy_if(states_[target], std::inserter(expected, expected.end()), is_selected);
    ASSERT_EQ(result, expected) << target;
  }
}

TEST(EventJsonTest, PrintsTheWholeTransactionIfOneKeyIsSelected) {
  using enum MutationType;
  const FeedEvent event{
      .timestamp = 1'799'589'780'000'001,
      .commit_time_ms = 1'799'589'780'000,
      .parts = {{0, 5,
                 EncodeToString(Mutation{kPut, "a", "", "\"1\"\n", 9}, Mutation{kPut, "\xFFtorder"},
                                Mutation{kDelete, "\xFFtold"}, Mutation{kAppend, "\xFFtorder"},
                                Mutation{kAppend, "\xFF\xFF", "", "\x80"})},
                {1, 6,
                 EncodeToString(Mutation{kHashPut, "h", "f", "v"}, Mutation{kHashDelete, "h", "g"},
                                Mutation{kSetExpiry, "h"}, Mutation{kDelete, "b"},
                                Mutation{kPutHash, "i", "", "\1f\1v"})}}};
  std::string output;
  ASSERT_TRUE(AppendEventLine(event, {{"order", "c"}, {"aa"}}, output).ok());
  EXPECT_EQ(output, "");
  ASSERT_TRUE(AppendEventLine(event, {{"b"}}, output).ok());
  EXPECT_EQ(
      output,
      R"({"position":"1799589780000001","time":"2027-01-10T14:03:00.000001Z","kind":"transaction",)"
      R"("commit_time_ms":1799589780000,"tokens":["order"],"changes":[)"
      R"({"key":"a","version":5,"op":"set","type":"string","value":"\"1\"\n","expires_at_ms":9},)"
      R"({"key":{"base64":"/w=="},"version":5,"op":"append","value":{"base64":"gA=="}},)"
      R"({"key":"h","version":6,"op":"set_field","field":"f","value":"v"},)"
      R"({"key":"h","version":6,"op":"delete_field","field":"g"},)"
      R"({"key":"h","version":6,"op":"persist"},{"key":"b","version":6,"op":"delete"},)"
      R"({"key":"i","version":6,"op":"set","type":"hash","fields":{"f":"v"}}]})"
      "\n");
}

}  // namespace
}  // namespace pairkv
