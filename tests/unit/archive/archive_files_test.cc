#include <gmock/gmock.h>

#include <bit>
#include <cstring>

#include "archive/archive_reader.h"
#include "archive/archive_writer.h"
#include "protocol/keys.h"
#include "tests/unit/archive/faulty_storage.h"

namespace pairkv {
namespace {

using testing::ElementsAreArray;
using testing::HasSubstr;
using testing::IsEmpty;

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
      storage.remaining_step_count = is_last ? SIZE_MAX : random() % 70;
      auto writer = ArchiveWriter::Open(storage, kArchivedCluster, {.max_block_count = 3});
      ASSERT_TRUE(writer.ok() || storage.remaining_step_count == 0) << writer.status();
      if (writer.ok()) {
        ASSERT_FALSE(writer->lost_range());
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
      if (const auto extent = ReadArchiveExtent(storage); !absl::IsNotFound(extent.status())) {
        ASSERT_TRUE(extent.value().is_recorded);
        ASSERT_THAT(FindMissingRanges(storage, *extent).value(), IsEmpty());
      }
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
    if (name == kExtentFileName) continue;
    for (size_t offset = 0; offset < file.bytes.size(); ++offset) {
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
      }
      file.bytes[offset] ^= 1;
    }
  }
}

std::string GetSegmentName(BackupStorage& storage, size_t index) {
  const SegmentSizes segments = ListSegments(storage).value();
  return FormatArchiveFileName(std::next(segments.begin(), static_cast<ptrdiff_t>(index))->first);
}

std::vector<FeedRange> ListMissingRanges(BackupStorage& storage) {
  return FindMissingRanges(storage, ReadArchiveExtent(storage).value()).value();
}

// Reads as `feed read --skip-gaps` does, and returns the number of lost ranges.
size_t ReadAcrossLosses(ArchiveReader& reader, EncodedEvents& events) {
  for (size_t loss_count = 0;;) {
    const absl::Status status = ReadRemainingEvents(reader, events);
    if (absl::IsOutOfRange(status)) continue;
    if (!absl::IsDataLoss(status)) {
      EXPECT_EQ(status, absl::OkStatus());
      return loss_count;
    }
    ++loss_count;
  }
}

TEST(ArchiveFilesTest, EverySetOfMissingSegmentsIsReported) {
  constexpr size_t kSegmentCount = 4;
  for (unsigned mask = 1; mask < 1U << kSegmentCount; ++mask) {
    SCOPED_TRACE(mask);
    FaultyStorage storage;
    // The first of the five segments is pruned, which is no loss.
    ASSERT_TRUE(FillArchive(storage, 15, 3).PruneSegments(kFirstStart + 9).ok());
    ASSERT_THAT(ListMissingRanges(storage), IsEmpty());
    for (size_t index = kSegmentCount; index-- > 0;) {
      if ((mask >> index & 1U) != 0) storage.files.erase(GetSegmentName(storage, index));
    }
    const size_t range_count = std::popcount(mask & ~(mask << 1U));
    EncodedEvents events;
    ArchiveReader reader(storage, kArchivedCluster, 0);
    EXPECT_EQ(ReadAcrossLosses(reader, events), range_count);
    EXPECT_EQ(events.size(), 6 * (kSegmentCount - std::popcount(mask)));
    EXPECT_EQ(ListMissingRanges(storage).size(), range_count);
    EXPECT_EQ(ReadArchiveExtent(storage)->start, kFirstStart + 9);
    EXPECT_EQ(ReadArchiveExtent(storage)->end, kFirstStart + 45);
  }
}

// A follower has read the whole archive before the damage. Unless the writer recovers the exact
// position, that follower and a new reader must both report a loss before the next event.
TEST(ArchiveFilesTest, WriterContinuesAfterEveryDamageOfTheNewestSegment) {
  FaultyStorage intact;
  const FeedPosition position = FillArchive(intact, 6, 3).position();
  const std::string name = GetSegmentName(intact, 1);
  for (size_t offset = 0; offset < intact.files[name].bytes.size(); ++offset) {
    for (const bool truncates : {false, true}) {
      SCOPED_TRACE(testing::Message() << "offset=" << offset << " truncates=" << truncates);
      FaultyStorage storage;
      storage.files = intact.files;
      std::string& bytes = storage.files[name].bytes;
      bytes[offset] ^= 1;
      if (truncates) {
        bytes.resize(offset);
        EncodedEvents events;
        ArchiveReader reader(storage, kArchivedCluster, 0);
        ASSERT_EQ(ReadAcrossLosses(reader, events), 1);
        if (offset == 0) storage.files.erase(name);
      }
      const bool is_lost = ArchiveWriter::Open(storage, kArchivedCluster)->lost_range().has_value();
      ArchiveWriter writer = ArchiveWriter::Open(storage, kArchivedCluster).value();
      ASSERT_FALSE(writer.lost_range());
      ASSERT_EQ(EncodeToString(writer.position()) != EncodeToString(position), is_lost);
      const NewBlock block = MakeNextBlock(writer.position(), 2, "later");
      ASSERT_EQ(writer.AppendBlock(block), absl::OkStatus());
      EncodedEvents followed_events;
      ArchiveReader follower(storage, kArchivedCluster, position.watermark);
      ASSERT_EQ(ReadAcrossLosses(follower, followed_events), is_lost ? 1 : 0);
      ASSERT_EQ(JoinEvents(followed_events), block.events.view());
      EncodedEvents events;
      ArchiveReader reader(storage, kArchivedCluster, 0);
      ASSERT_EQ(ReadAcrossLosses(reader, events) > 0, is_lost);
      ASSERT_GE(events.size(), is_lost ? 8 : 14);
    }
  }
}

TEST(ArchiveFilesTest, ReplayIntoALostEndStartsBeforeIt) {
  FaultyStorage storage;
  const FeedTimestamp end = FillArchive(storage, 6, 3).position().watermark;
  const FeedPosition intact_position = *SegmentReader(storage, end - 9).ReadStartPosition().value();
  storage.files.erase(GetSegmentName(storage, 1));
  const ArchiveWriter writer = ArchiveWriter::Open(storage, kArchivedCluster).value();
  EXPECT_EQ(writer.lost_range(), (FeedRange{end - 9, end}));
  EXPECT_EQ(EncodeToString(writer.position().buckets), EncodeToString(intact_position.buckets));
  const std::vector<uint64_t> cut(kPositionBucketCount, 100);
  EXPECT_EQ(FindReplayStart(storage, cut, 0, end).value(), kFirstStart);
  EXPECT_EQ(FindReplayStart(storage, cut, 0, end + 2).value(), end + 1);
}

TEST(ArchiveFilesTest, ReplayStartsOnTheSameSideOfARewindAsItsBackup) {
  constexpr int64_t kRewindTimeMs = 50;
  FaultyStorage storage;
  ArchiveWriter writer = FillArchive(storage, 7, 3);
  const NewBlock block = MakeNextBlock(
      {.watermark = writer.position().watermark, .rewind_time_ms = kRewindTimeMs}, 0, "");
  ASSERT_TRUE(writer.AppendBlock(block).ok());
  ASSERT_TRUE(writer.AppendBlock(MakeNextBlock(writer.position(), 2, "")).ok());
  for (const uint64_t version : {0, 100}) {
    const std::vector<uint64_t> cut(kPositionBucketCount, version);
    EXPECT_EQ(FindReplayStart(storage, cut, kRewindTimeMs - 1, UINT64_MAX).value(),
              kFirstStart + (version == 0 ? 0 : 18));
    EXPECT_EQ(FindReplayStart(storage, cut, kRewindTimeMs + 1, UINT64_MAX).value(),
              block.position.watermark);
  }
}

TEST(ArchiveFilesTest, RunningWriterLosesNoLaterBlockWithItsSegment) {
  FaultyStorage storage;
  ArchiveWriter writer = FillArchive(storage, 2, 100);
  storage.files.erase(GetSegmentName(storage, 0));
  const NewBlock block = MakeNextBlock(writer.position(), 2, "later");
  EXPECT_TRUE(absl::IsDataLoss(writer.AppendBlock(block)));
  ASSERT_EQ(writer.AppendBlock(block), absl::OkStatus());
  EncodedEvents events;
  ArchiveReader reader(storage, kArchivedCluster, 0);
  EXPECT_EQ(ReadAcrossLosses(reader, events), 1);
  EXPECT_EQ(JoinEvents(events), block.events.view());
}

TEST(ArchiveFilesTest, DamagedExtentLeavesTheEventsReadableAndTheEndUnknown) {
  for (size_t offset = 0; offset <= kBlockHeaderBytes; ++offset) {
    SCOPED_TRACE(offset);
    FaultyStorage storage;
    FillArchive(storage, 6, 3);
    const EncodedEvents expected = ReadAllEvents(storage);
    if (offset < kBlockHeaderBytes) {
      storage.files[kExtentFileName].bytes[offset] ^= 1;
    } else {
      storage.files.erase(kExtentFileName);
    }
    EXPECT_FALSE(ReadArchiveExtent(storage)->is_recorded);
    EncodedEvents events;
    ArchiveReader reader(storage, kArchivedCluster, kFirstStart);
    EXPECT_TRUE(absl::IsFailedPrecondition(ReadRemainingEvents(reader, events)));
    EXPECT_EQ(events, expected);
    EXPECT_FALSE(ArchiveWriter::Open(storage, kArchivedCluster)->lost_range());
    EXPECT_EQ(ReadAllEvents(storage), expected);
    EXPECT_THAT(ListMissingRanges(storage), IsEmpty());
  }
}

TEST(ArchiveFilesTest, RebuiltExtentDoesNotHideADeletedStart) {
  FaultyStorage storage;
  FillArchive(storage, 6, 3);
  storage.files.erase(GetSegmentName(storage, 0));
  storage.files.erase(kExtentFileName);
  ASSERT_TRUE(ArchiveWriter::Open(storage, kArchivedCluster).ok());
  EncodedEvents events;
  ArchiveReader reader(storage, kArchivedCluster, 0);
  EXPECT_EQ(ReadAcrossLosses(reader, events), 1);
}

TEST(ArchiveFilesTest, InterruptedPruningIsNoLoss) {
  for (size_t step_count = 0; step_count < 10; ++step_count) {
    SCOPED_TRACE(step_count);
    FaultyStorage storage;
    ArchiveWriter writer = FillArchive(storage, 15, 3);
    storage.remaining_step_count = step_count;
    writer.PruneSegments(UINT64_MAX).IgnoreError();
    storage.LosePower();
    EncodedEvents events;
    ArchiveReader reader(storage, kArchivedCluster, 0);
    EXPECT_EQ(ReadAcrossLosses(reader, events), 0);
    EXPECT_THAT(ListMissingRanges(storage), IsEmpty());
  }
}

TEST(ArchiveFilesTest, PruningFreesAFullDisk) {
  FaultyStorage storage;
  ArchiveWriter writer = FillArchive(storage, 15, 3);
  storage.failure_percent = 100;
  ASSERT_TRUE(writer.PruneSegments(UINT64_MAX).ok());
  EXPECT_EQ(ListSegments(storage)->size(), 2);
  storage.failure_percent = 0;
  ASSERT_TRUE(writer.AppendBlock(MakeNextBlock(writer.position(), 1, "")).ok());
  EXPECT_THAT(ListMissingRanges(storage), IsEmpty());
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

  std::string& bytes = storage.files[GetSegmentName(storage, 0)].bytes;
  const size_t header_offset = bytes.size();
  ASSERT_TRUE(writer.AppendBlock(MakeNextBlock(writer.position(), 1, "")).ok());
  bytes[header_offset] ^= 1;
  absl::Status status;
  for (int count = 0; count < 200 && status.ok(); ++count) status = poll();
  EXPECT_TRUE(absl::IsDataLoss(status)) << status;
}

TEST(ArchiveFilesTest, ReaderThatStartsAtTheEndGetsTheNextBlockInItsNextPoll) {
  FaultyStorage storage;
  ArchiveWriter writer = FillArchive(storage, 2, 1000);
  ArchiveReader reader(storage, kArchivedCluster, writer.position().watermark);
  const auto ignore_event = [](const FeedEvent&) { return absl::OkStatus(); };
  ASSERT_TRUE(reader.PollEvents(UINT64_MAX, ignore_event).ok());
  ASSERT_TRUE(writer.AppendBlock(MakeNextBlock(writer.position(), 1, "")).ok());
  ASSERT_TRUE(reader.PollEvents(UINT64_MAX, ignore_event).ok());
  EXPECT_EQ(reader.position(), writer.position().watermark);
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
