#include <gmock/gmock.h>

#include <cstring>

#include "archive/archive_reader.h"
#include "archive/archive_writer.h"
#include "protocol/keys.h"
#include "tests/unit/archive/faulty_storage.h"

namespace pairkv {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;

constexpr ClusterId kArchivedCluster = 7;
constexpr FeedTimestamp kFirstStart = 1000;
constexpr size_t kPositionBucketCount = 5;

using EncodedEvents = std::vector<std::string>;

// Returns the block after `previous`, with `event_count` events that contain `text`.
NewBlock MakeNextBlock(const FeedPosition& previous, size_t event_count, const std::string& text) {
  NewBlock block{std::max(previous.watermark, kFirstStart), previous};
  FeedPosition& position = block.position;
  position.cluster_id = kArchivedCluster;
  position.watermark = block.start;
  position.buckets.resize(kPositionBucketCount);
  for (size_t index = 0; index < event_count; ++index) {
    const auto bucket = static_cast<BucketId>(++position.watermark % kPositionBucketCount);
    const uint64_t version = ++position.buckets[bucket].max_version;
    Encoder(block.events)
        .Write(FeedEvent{.timestamp = position.watermark, .parts = {{bucket, version, text}}});
  }
  ++position.watermark;
  return block;
}

absl::Status ReadRemainingEvents(ArchiveReader& reader, EncodedEvents& events) {
  return reader.ReadEvents(UINT64_MAX, [&](const FeedEvent& event) {
    events.push_back(EncodeToString(event));
    return absl::OkStatus();
  });
}

EncodedEvents ReadAllEvents(BackupStorage& storage, FeedTimestamp position = kFirstStart) {
  EncodedEvents events;
  ArchiveReader reader(storage, kArchivedCluster, position);
  EXPECT_EQ(ReadRemainingEvents(reader, events), absl::OkStatus());
  return events;
}

std::string JoinEvents(const EncodedEvents& events) {
  std::string bytes;
  for (const std::string& event : events) bytes += event;
  return bytes;
}

ArchiveWriter FillArchive(BackupStorage& storage, size_t block_count, size_t segment_block_count,
                          const std::string& text = "value") {
  ArchiveWriter writer =
      ArchiveWriter::Open(storage, kArchivedCluster, {.max_block_count = segment_block_count})
          .value();
  for (size_t index = 0; index < block_count; ++index) {
    EXPECT_EQ(writer.AppendBlock(MakeNextBlock(writer.position(), 2, text)), absl::OkStatus());
  }
  return writer;
}

// Each process gives its events another text, as a FeedReader may deliver another order. A follower
// reads between all steps, and must never see an event that the archive later replaces.
TEST(ArchiveFilesTest, KillsPowerLossesAndFailedWritesLoseAndRepeatNothing) {
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    FaultyStorage storage(seed);
    ArchiveReader follower(storage, kArchivedCluster, kFirstStart);
    EncodedEvents followed_events;
    storage.before_step = [&] {
      ASSERT_EQ(ReadRemainingEvents(follower, followed_events), absl::OkStatus());
    };
    std::string acknowledged_events;
    std::string acknowledged_position = EncodeToString(FeedPosition());
    // Blocks that the archive may have, by their encoded position, which names the process.
    std::map<std::string, std::string> unacknowledged_events;
    for (uint64_t process = 1; process <= 12; ++process) {
      const bool is_last = process == 12;
      storage.failure_percent = 0;
      storage.remaining_step_count = is_last ? SIZE_MAX : random() % 40;
      auto writer = ArchiveWriter::Open(storage, kArchivedCluster, {.max_block_count = 3});
      ASSERT_TRUE(writer.ok() || storage.remaining_step_count == 0) << writer.status();
      if (writer.ok()) {
        if (const std::string position = EncodeToString(writer->position());
            position != acknowledged_position) {
          ASSERT_TRUE(unacknowledged_events.contains(position));
          acknowledged_events += unacknowledged_events[position];
          acknowledged_position = position;
        }
        storage.failure_percent = is_last || seed % 2 == 0 ? 0 : 10;
      }
      while (writer.ok() && !is_last && storage.remaining_step_count > 0) {
        NewBlock block = MakeNextBlock(writer->position(), random() % 4, std::to_string(process));
        block.position.buckets[0].cursor.stream_id = process;
        unacknowledged_events[EncodeToString(block.position)] = block.events.view();
        bool is_written = false;
        while (!is_written && storage.remaining_step_count > 0)
          is_written = writer->AppendBlock(block).ok();
        if (!is_written) break;
        acknowledged_events += block.events.view();
        acknowledged_position = EncodeToString(block.position);
        unacknowledged_events.clear();
      }
      storage.before_step();
      if (!is_last && random() % 2 == 0) storage.LosePower();
    }
    EXPECT_EQ(JoinEvents(ReadAllEvents(storage)), acknowledged_events);
    ASSERT_EQ(JoinEvents(followed_events), acknowledged_events);
  }
}

TEST(ArchiveFilesTest, EveryDamagedByteIsReportedOrHarmless) {
  FaultyStorage storage;
  FillArchive(storage, 6, 3);
  const EncodedEvents expected = ReadAllEvents(storage);
  for (auto& [name, file] : storage.files) {
    // The last seal cannot be told from a torn one.
    const bool is_newest = name == storage.files.rbegin()->first;
    for (size_t offset = 0; offset < file.bytes.size() - (is_newest ? kBlockHeaderBytes : 0);
         ++offset) {
      SCOPED_TRACE(name + " " + std::to_string(offset));
      file.bytes[offset] ^= 1;
      EncodedEvents events;
      ArchiveReader reader(storage, kArchivedCluster, kFirstStart);
      if (const absl::Status status = ReadRemainingEvents(reader, events); status.ok()) {
        ASSERT_EQ(events, expected);
      } else {
        ASSERT_TRUE(absl::IsDataLoss(status)) << status;
        ASSERT_EQ(ReadRemainingEvents(reader, events), absl::OkStatus());
        ASSERT_EQ(events.size(), expected.size() - 2);  // Only one block is lost.
        if (is_newest) {
          ASSERT_THAT(ArchiveWriter::Open(storage, kArchivedCluster).status().ToString(),
                      HasSubstr("cannot be continued"));
        }
      }
      file.bytes[offset] ^= 1;
    }
  }
}

TEST(ArchiveFilesTest, MissingSegmentIsReported) {
  FaultyStorage storage;
  FillArchive(storage, 9, 3);
  storage.files.erase(std::next(storage.files.begin()));
  EncodedEvents events;
  ArchiveReader reader(storage, kArchivedCluster, kFirstStart);
  EXPECT_TRUE(absl::IsDataLoss(ReadRemainingEvents(reader, events)));
  EXPECT_EQ(events.size(), 6);
  EXPECT_EQ(ReadRemainingEvents(reader, events), absl::OkStatus());
  EXPECT_EQ(events.size(), 12);
}

TEST(ArchiveFilesTest, SeekFromEveryPositionReadsOnlyHeadersAndOneBlock) {
  FaultyStorage storage;
  const FeedTimestamp end =
      FillArchive(storage, 40, 8, std::string(10'000, 'x')).position().watermark;
  const EncodedEvents all_events = ReadAllEvents(storage);
  for (FeedTimestamp position = kFirstStart; position < end; ++position) {
    const auto skipped_count =
        static_cast<ptrdiff_t>(position - kFirstStart - (position - kFirstStart) / 3);
    EXPECT_THAT(ReadAllEvents(storage, position),
                ElementsAreArray(all_events.begin() + skipped_count, all_events.end()));
    storage.read_bytes = 0;
    EXPECT_TRUE(ArchiveReader(storage, kArchivedCluster, position)
                    .ReadEvents(position + 1, [](const FeedEvent&) { return absl::OkStatus(); })
                    .ok());
    EXPECT_LT(storage.read_bytes, 25'000);
  }
}

TEST(ArchiveFilesTest, PruningKeepsLaterEventsAndThePosition) {
  FaultyStorage storage;
  ArchiveWriter writer = FillArchive(storage, 15, 3);
  const EncodedEvents expected = ReadAllEvents(storage, kFirstStart + 20);
  ASSERT_TRUE(writer.PruneSegments(kFirstStart + 20).ok());
  EXPECT_EQ(ReadArchiveExtent(storage)->start, kFirstStart + 18);
  EXPECT_EQ(ReadAllEvents(storage, kFirstStart + 20), expected);
  EncodedEvents events;
  ArchiveReader reader(storage, kArchivedCluster, kFirstStart);
  EXPECT_TRUE(absl::IsOutOfRange(ReadRemainingEvents(reader, events)));
  EXPECT_EQ(reader.position(), kFirstStart + 18);
  for (int restart = 0; restart < 2; ++restart) {
    ArchiveWriter reopened = ArchiveWriter::Open(storage, kArchivedCluster).value();
    EXPECT_EQ(EncodeToString(reopened.position()), EncodeToString(writer.position()));
    EXPECT_TRUE(reopened.PruneSegments(UINT64_MAX).ok());
  }
  EXPECT_EQ(ReadArchiveExtent(storage)->end, writer.position().watermark);
}

TEST(ArchiveFilesTest, PollsReadNoOldHeadersAndStillReportDamage) {
  FaultyStorage storage;
  ArchiveWriter writer = FillArchive(storage, 100, 1000);
  ArchiveReader reader(storage, kArchivedCluster, kFirstStart);
  const auto poll = [&] {
    return reader.PollEvents(UINT64_MAX, [](const FeedEvent&) { return absl::OkStatus(); });
  };
  ASSERT_TRUE(poll().ok());
  storage.read_bytes = 0;
  ASSERT_TRUE(writer.AppendBlock(MakeNextBlock(writer.position(), 1, "")).ok());
  ASSERT_TRUE(poll().ok());
  EXPECT_EQ(reader.position(), writer.position().watermark);
  EXPECT_LT(storage.read_bytes, 1000);

  std::string& bytes = storage.files.begin()->second.bytes;
  const size_t header_offset = bytes.size();
  ASSERT_TRUE(writer.AppendBlock(MakeNextBlock(writer.position(), 1, "")).ok());
  bytes[header_offset] ^= 1;
  absl::Status status;
  for (int count = 0; count < 200 && status.ok(); ++count) status = poll();
  EXPECT_TRUE(absl::IsDataLoss(status)) << status;
}

TEST(ArchiveFilesTest, OtherClusterIsRefused) {
  FaultyStorage storage;
  FillArchive(storage, 1, 3);
  EXPECT_THAT(ArchiveWriter::Open(storage, 8).status().ToString(),
              HasSubstr("has the feed of cluster 0000000000000007"));
  EncodedEvents events;
  ArchiveReader reader(storage, 8, kFirstStart);
  EXPECT_TRUE(absl::IsFailedPrecondition(ReadRemainingEvents(reader, events)));
}

TEST(ArchiveFilesTest, LaterFormatIsRefused) {
  FaultyStorage storage;
  std::string header = EncodeBlockHeader({kArchivedCluster, 1, 2}, 0);
  header[kBlockMagic.size()] = kArchiveFormatVersion + 1;
  header.replace(kBlockHeaderBytes - 8, 8, 8, '\0');
  const uint64_t checksum = HashBytes(header);
  std::memcpy(&header[kBlockHeaderBytes - 8], &checksum, 8);
  storage.files[FormatArchiveFileName(1)].bytes = header;
  EXPECT_TRUE(absl::IsUnimplemented(ReadArchiveExtent(storage).status()));
  EXPECT_TRUE(absl::IsUnimplemented(ArchiveWriter::Open(storage, kArchivedCluster).status()));
  EXPECT_EQ(storage.files.size(), 1);
}

}  // namespace
}  // namespace pairkv
