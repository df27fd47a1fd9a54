#include "persistence/write_ahead_log.h"

#include <gmock/gmock.h>

#include "tests/unit/persistence/log_fixture.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

TEST_F(WriteAheadLogTest, EveryCrashRecoversAPrefixThatContainsAllDurableRecords) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    log_.reset();
    files_.clear();
    random_.seed(seed);
    ASSERT_TRUE(Reopen().ok());
    for (int crash_index = 0; crash_index < 25; ++crash_index) {
      std::map<LogPosition, std::pair<Buckets, Incarnation>> states;
      states[log_->GetAppendedPosition()] = {buckets_, log_->GetIdentity().incarnation};
      for (uint64_t step = random_() % (1 + random_() % 400); step > 0; --step) {
        if (random_() % 2 == 0) {
          const LogPosition position = AppendRandomRecord();
          states[position] = {buckets_, log_->GetIdentity().incarnation};
        }
        if (random_() % 3 == 0) log_->RequestSync();
        if (random_() % 3 == 0) disk_->CompleteOperation();
        runtime_.RunIteration(Duration(random_() % 500));
      }
      const LogPosition durable_position = log_->GetDurablePosition();
      ASSERT_TRUE(Reopen().ok());
      ASSERT_GE(log_->GetDurablePosition(), durable_position);
      const auto& expected = std::prev(states.upper_bound(log_->GetDurablePosition()))->second;
      ASSERT_TRUE(buckets_ == expected.first);
      ASSERT_EQ(log_->GetIdentity().incarnation, expected.second);
    }
  }
  EXPECT_EQ(GetCounter("log_quarantines"), 0);
  for (const char* name : {"log_torn_writes", "log_compaction_images", "log_segments_released",
                           "log_segments_reused", "log_segment_extensions"}) {
    EXPECT_GT(GetCounter(name), 0) << name;
  }
}

TEST_F(WriteAheadLogTest, ImagesArePendingUntilTheyAreDurable) {
  ASSERT_TRUE(Reopen().ok());
  log_->AppendImage(0, buckets_[0] = std::string(4000, 'x'));
  log_->AppendEntry(0, "entry");
  EXPECT_EQ(log_->GetPendingImageBytes(), 4000);
  Sync();
  EXPECT_EQ(log_->GetPendingImageBytes(), 0);
}

// Images of several pieces, from compaction and from StageImage.
TEST_F(WriteAheadLogTest, StagedImagesSurviveCrashesCancellationsAndRefusals) {
  max_slice_bytes_ = 100'000;
  ASSERT_TRUE(Reopen().ok());
  for (int crash_index = 0; crash_index < 150; ++crash_index) {
    SCOPED_TRACE(crash_index);
    std::map<LogPosition, Buckets> states{{log_->GetAppendedPosition(), buckets_}};
    std::unique_ptr<StringImage> source;
    for (uint64_t step = random_() % 200; step > 0; --step) {
      const auto bucket = static_cast<BucketId>(random_() % 3);
      const uint64_t choice = random_() % 100;
      if (choice < 3 && source == nullptr) {
        const std::string image = GenerateBytes(700'000);
        source = std::make_unique<StringImage>(image, max_slice_bytes_);
        log_->StageImage(bucket, *source, [&, bucket, image] {
          source.reset();
          if (random_() % 4 == 0) return;
          buckets_[bucket] = image;
          states[log_->AppendStagedImage()] = buckets_;
        });
      } else if (choice < 4 && source != nullptr) {
        log_->CancelStagedImage(*std::exchange(source, nullptr));
      } else if (choice == 4) {
        buckets_.erase(bucket);
        states[log_->AppendDrop(bucket)] = buckets_;
      } else if (choice < 25) {
        const std::string entry = GenerateBytes(3000);
        buckets_[bucket] += entry;
        states[log_->AppendEntry(bucket, entry)] = buckets_;
        log_->RequestSync();
      }
      if (random_() % 2 == 0) disk_->CompleteOperation();
      runtime_.RunIteration(milliseconds(random_() % 10));
    }
    const LogPosition durable_position = log_->GetDurablePosition();
    ASSERT_TRUE(Reopen().ok());
    ASSERT_GE(log_->GetDurablePosition(), durable_position);
    ASSERT_TRUE(buckets_ == std::prev(states.upper_bound(log_->GetDurablePosition()))->second);
  }
  EXPECT_EQ(GetCounter("log_quarantines"), 0);
  for (const char* name : {"log_staged_images", "log_staged_batches_abandoned",
                           "log_compaction_images", "log_torn_writes"}) {
    EXPECT_GT(GetCounter(name), 0) << name;
  }
}

TEST_F(WriteAheadLogTest, CommitsDoNotWaitForAStagedImage) {
  ASSERT_TRUE(Reopen().ok());
  const std::string image(5'000'000, 'i');
  StringImage source(image, 20'000);
  bool is_appended = false;
  log_->StageImage(1, source, [&] {
    log_->AppendStagedImage();
    EXPECT_EQ(log_->GetUnsyncedBytes(), 0);
    is_appended = true;
  });
  std::string entries;
  while (!is_appended) {
    log_->AppendEntry(2, "e");
    entries += "e";
    Sync();
    runtime_.RunIteration(Duration(1));
  }
  Sync();
  EXPECT_GT(entries.size(), 20);
  ASSERT_TRUE(Reopen().ok());
  EXPECT_TRUE(buckets_ == (Buckets{{1, image}, {2, entries}}));
}

TEST_F(WriteAheadLogTest, FirstCompactionWritesLittleMoreThanTheCommits) {
  LoadInterleavedBuckets();
  constexpr int kCommitCount = 100;
  for (int period = 0; period < 30; ++period) {
    const uint64_t image_count = GetCounter("log_compaction_images");
    for (int index = 0; index < kCommitCount; ++index) {
      log_->AppendEntry(0, "");
      Sync();
      ASSERT_LT(log_->GetTotalBytes(), 5 * GetLiveBytes());
    }
    EXPECT_LE((GetCounter("log_compaction_images") - image_count) * buckets_[0].size(),
              1.5 * kCommitCount * kDiskBlockBytes);
  }
  EXPECT_GT(GetCounter("log_compaction_images"), buckets_.size());
  EXPECT_EQ(GetCounter("log_urgent_compactions"), 0);
}

TEST_F(WriteAheadLogTest, CompactionSkipsZerosUnderItsImagesAndThenReusesTheFiles) {
  constexpr size_t kSegmentBytes = size_t{512} << 10U;
  LoadInterleavedBuckets({kSegmentBytes, kSegmentBytes, kSegmentBytes});
  EXPECT_EQ(disk_->skipped_bytes(), 0);
  const auto commit_until = [&](std::string_view counter_name, uint64_t count) {
    while (GetCounter(counter_name) < count) {
      log_->AppendEntry(0, "");
      Sync();
    }
  };
  commit_until("log_compaction_images", buckets_.size() / 2);
  EXPECT_GT(disk_->skipped_bytes(), kSegmentBytes / 4);
  EXPECT_LT(disk_->skipped_bytes(), kSegmentBytes / 2);
  commit_until("log_segments_reused", 1);
  const size_t created_count = disk_->created_count();
  commit_until("log_compaction_images", 4 * buckets_.size());
  EXPECT_EQ(disk_->created_count(), created_count);
}

TEST_F(WriteAheadLogTest, SegmentsThatTheFirstCompactionReleasesAreRemovedOneAtATime) {
  constexpr size_t kSegmentBytes = size_t{64} << 10U;
  LoadInterleavedBuckets({kSegmentBytes, kSegmentBytes, kSegmentBytes});
  constexpr uint64_t kReleasedCount = 25;
  while (GetCounter("log_segments_released") < kReleasedCount) {
    log_->AppendEntry(0, "");
    Sync();
  }
  size_t removed_count = 0;
  for (int second = 0; second < 3600; ++second) {
    const size_t previous_count = files_.size();
    runtime_.RunIteration(std::chrono::seconds(1));
    Sync();
    ASSERT_LE(previous_count, files_.size() + 1);
    removed_count += previous_count - files_.size();
  }
  EXPECT_GT(removed_count, 10);
  EXPECT_LT(log_->GetTotalBytes(), 3 * GetLiveBytes() + 12 * kSegmentBytes);
}

TEST_F(WriteAheadLogTest, ZerosAreGrantedEvenlyUntilShortlyBeforeTheSegmentEnds) {
  constexpr size_t kBlockCount = 64;
  constexpr size_t kSegmentBytes = kBlockCount * kDiskBlockBytes;
  ASSERT_TRUE(Reopen({kSegmentBytes, kSegmentBytes}).ok());
  ASSERT_TRUE(disk_->CompleteOperation());
  for (size_t index = 0; index + 2 < kBlockCount; ++index) {
    const size_t previous_bytes = disk_->granted_bytes();
    log_->AppendEntry(1, "e");
    log_->RequestSync();
    runtime_.RunIteration(Duration(1));
    disk_->CompleteWrite();
    EXPECT_LE(disk_->granted_bytes() - previous_bytes, kDiskBlockBytes / 4 * 5);
  }
  EXPECT_EQ(disk_->granted_bytes(), kSegmentBytes);
}

TEST_F(WriteAheadLogTest, WriteThatCompletesDuringAnIterationIsFollowedInTheSameOne) {
  ASSERT_TRUE(Reopen().ok());
  ASSERT_TRUE(disk_->CompleteOperation());
  const LogPosition position = log_->AppendEntry(1, "a");
  log_->RequestSync();
  runtime_.RunIteration(Duration(1));
  log_->AppendEntry(1, "b");
  log_->RequestSync();
  disk_->CompleteWriteAtNextPoll();
  runtime_.RunIteration(Duration(1));
  EXPECT_EQ(log_->GetDurablePosition(), position);
  EXPECT_EQ(GetCounter("log_writes"), 2);
}

TEST_F(WriteAheadLogTest, OnlyASmallWritePastTheSegmentEndShortensTheNextSegment) {
  ASSERT_TRUE(Reopen().ok());
  ASSERT_TRUE(disk_->CompleteOperation());
  // The second segment is not ready during these writes.
  for (const size_t entry_bytes : {50'000, 50'000, 100}) {
    EXPECT_EQ(disk_->shortened_count(), 0);
    log_->AppendEntry(1, std::string(entry_bytes, 'e'));
    log_->RequestSync();
    runtime_.RunIteration(Duration(1));
    disk_->CompleteWrite();
  }
  EXPECT_EQ(disk_->shortened_count(), 1);
}

TEST_F(WriteAheadLogTest, CompactionBoundsTheSizeAndStopsWhenIdle) {
  ASSERT_TRUE(Reopen().ok());
  log_->AppendIdentity({7, 3, 5, 9});
  for (BucketId bucket = 0; bucket < 100; ++bucket) {
    log_->AppendImage(bucket, buckets_[bucket] = std::string(5000, 'x'));
  }
  for (int index = 0; index < 5000; ++index) {
    log_->AppendEntry(0, "");
    Sync();
    ASSERT_LT(log_->GetTotalBytes(), 5 * GetLiveBytes());
  }
  for (BucketId bucket = 2; bucket < 100; ++bucket) log_->AppendDrop(bucket);
  buckets_.erase(buckets_.find(2), buckets_.end());
  uint64_t write_count = 0;
  for (int index = 0; index < 100; ++index) {
    if (index == 50) write_count = GetCounter("log_writes");
    runtime_.RunIteration(milliseconds(10));
    Sync();
  }
  EXPECT_EQ(GetCounter("log_writes"), write_count);
  EXPECT_LE(log_->GetTotalBytes(), 5 * kSmallLog.max_segment_bytes);
  const Buckets expected = buckets_;
  ASSERT_TRUE(Reopen().ok());
  EXPECT_TRUE(buckets_ == expected);
  EXPECT_THAT(log_->GetIdentity(), testing::FieldsAre(7, 3, 5, 9));
}

TEST_F(WriteAheadLogTest, LargeWritesDoNotStarveCompaction) {
  ExpectBoundedLogUnderLargeWrites(kBucketCount, 2 * kLargeEntryBytes, size_t{96} << 20U);
}

TEST_F(WriteAheadLogTest, LargeWritesDoNotStarveTheImageOfTheirOwnBucket) {
  constexpr size_t kImageBytes = size_t{16} << 20U;
  ExpectBoundedLogUnderLargeWrites(1, kImageBytes, 10 * kImageBytes);
}

TEST_F(WriteAheadLogTest, StalledCompactionBecomesUrgentOnlyAfterItHasLostCredit) {
  constexpr size_t kLiveBytes = size_t{16} << 20U;
  max_slice_bytes_ = kLargeEntryBytes;
  ASSERT_TRUE(Reopen().ok());
  for (BucketId bucket = 0; bucket < 64; ++bucket) {
    log_->AppendImage(bucket, buckets_[bucket] = std::string(kLiveBytes / 64, 'x'));
  }
  Sync();
  // Only writes complete, so compaction gets no further spare segment.
  const auto write_until = [&](size_t log_bytes) {
    while (log_->GetAppendedPosition() < log_bytes) {
      const LogPosition position = log_->AppendEntry(0, std::string(kLargeEntryBytes / 4, 'e'));
      log_->RequestSync();
      while (log_->GetDurablePosition() < position) {
        runtime_.RunIteration(Duration(1));
        ASSERT_NO_FATAL_FAILURE(disk_->CompleteWrite());
      }
    }
  };
  write_until(4 * kLiveBytes - kLargeEntryBytes * 2);
  EXPECT_GT(log_->GetTotalBytes(), 4 * kLiveBytes);
  EXPECT_EQ(GetCounter("log_urgent_compactions"), 0);
  write_until(4 * kLiveBytes + kLiveBytes / 8);
  EXPECT_EQ(GetCounter("log_urgent_compactions"), 1);
}

TEST_F(WriteAheadLogTest, DamageIsQuarantinedEvenAcrossCrashes) {
  WriteSeveralSegments();
  const FileMap intact_files = files_;
  enum Damage { kRemove, kTruncate, kFlipHeader, kFlipPayload };
  for (int index = 0; index < 5; ++index) {
    for (const Damage damage : {kRemove, kTruncate, kFlipHeader, kFlipPayload}) {
      if (index == 4 && damage == kTruncate) continue;  // Indistinguishable from a torn write.
      SCOPED_TRACE(testing::Message() << "segment " << index << ", damage " << damage);
      log_.reset();
      files_ = intact_files;
      const auto file = std::next(files_.begin(), index);
      if (damage == kTruncate) file->second.resize(file->second.size() - kDiskBlockBytes);
      if (damage == kFlipHeader) file->second[20] ^= 1;
      if (damage == kFlipPayload) file->second[2000] ^= 1;
      if (damage == kRemove) files_.erase(file);
      const FileMap damaged_files = files_;
      for (int crash_index = 0; crash_index < 4; ++crash_index) {
        ASSERT_TRUE(Reopen().ok());
        ASSERT_TRUE(buckets_.empty());
        ASSERT_EQ(log_->GetDurablePosition(), 0);
        disk_->CompleteOperation();
      }
      log_->AppendImage(1, "new");
      Sync();
      for (const auto& kept : damaged_files) {
        EXPECT_TRUE(files_.at(kept.first + ".damaged") == kept.second);
      }
      ASSERT_TRUE(Reopen().ok());
      EXPECT_EQ(buckets_, (Buckets{{1, "new"}}));
    }
  }
}

TEST_F(WriteAheadLogTest, UnknownVersionAndMalformedImageFailWithoutChangingFiles) {
  ASSERT_TRUE(Reopen().ok());
  log_->AppendImage(1, "malformed");
  Sync();
  EXPECT_TRUE(absl::IsDataLoss(Reopen()));
  files_["v99-future.wal"] = "data";
  const FileMap expected = files_;
  EXPECT_THAT(Reopen().ToString(), testing::HasSubstr("format version 99"));
  EXPECT_TRUE(files_ == expected);
}

TEST_F(WriteAheadLogTest, MalformedEntryFailsUnlessAnImageOrADropSupersedesIt) {
  const LogOptions without_compaction{16 << 10, 16 << 10, 1 << 20};
  ASSERT_TRUE(Reopen(without_compaction).ok());
  log_->AppendImage(1, "first");  // Keeps the later records retained.
  for (const BucketId bucket : {2, 3}) {
    log_->AppendImage(bucket, "old");
    log_->AppendEntry(bucket, "malformed");
    log_->AppendEntry(bucket, "+superseded");
  }
  for (size_t count = 0; count < 3; ++count) {
    log_->AppendEntry(4, std::string(kSmallLog.min_segment_bytes, 'x'));
    Sync();
  }
  log_->AppendImage(2, "new");
  log_->AppendEntry(2, "+entry");
  log_->AppendDrop(3);
  log_->AppendDrop(4);
  Sync();
  ASSERT_TRUE(Reopen(without_compaction).ok());
  EXPECT_EQ(buckets_, (Buckets{{1, "first"}, {2, "new+entry"}}));

  const LogPosition position = log_->AppendEntry(2, "+valid");
  log_->AppendEntry(2, "malformed");
  Sync();
  EXPECT_THAT(Reopen().ToString(),
              testing::HasSubstr(fmt::format("bucket 2 at position {} ", position)));
}

TEST_F(WriteAheadLogTest, VersionMarkerIsCreatedOnceAndOnlyOnRequest) {
  WriteSeveralSegments();
  const Buckets expected = buckets_;
  ASSERT_TRUE(Reopen().ok());
  EXPECT_FALSE(files_.contains("v2.wal"));
  int marked_count = 0;
  // The next segment is still being prepared.
  log_->MarkFormatVersion(2, [&] { marked_count += files_.contains("v2.wal") ? 1 : 0; });
  EXPECT_EQ(log_->GetMarkedFormatVersion(), 1);
  log_->AppendIdentity({7, 3, 1});
  Sync();
  EXPECT_EQ(marked_count, 1);
  EXPECT_EQ(log_->GetMarkedFormatVersion(), 2);

  ASSERT_TRUE(Reopen().ok());
  EXPECT_EQ(buckets_, expected);
  EXPECT_EQ(log_->GetMarkedFormatVersion(), 2);
  log_->MarkFormatVersion(2, [&] { ++marked_count; });
  Sync();
  EXPECT_EQ(marked_count, 1);
}

TEST_F(WriteAheadLogTest, GroupsAppendsAndReportsAStallAndAFailure) {
  ASSERT_TRUE(Reopen().ok());
  log_->AppendEntry(1, "a");
  log_->RequestSync();
  log_->AppendEntry(2, "b");
  Sync();
  EXPECT_EQ(durable_count_, 1);
  const LogPosition durable_position = log_->GetDurablePosition();
  log_->AppendEntry(1, "c");
  runtime_.RunIteration(milliseconds(5));
  EXPECT_EQ(log_->GetStallDuration(), Duration::zero());
  log_->RequestSync();
  runtime_.RunIteration(milliseconds(7));
  EXPECT_EQ(log_->GetStallDuration(), milliseconds(7));
  ASSERT_TRUE(disk_->CompleteOperation(absl::UnavailableError("no space left")));
  EXPECT_GT(log_->AppendEntry(1, "d"), durable_position);
  log_->RequestSync();
  runtime_.RunIteration(milliseconds(1));
  EXPECT_FALSE(disk_->CompleteOperation());
  EXPECT_EQ(failure_count_, 1);
  EXPECT_EQ(log_->GetDurablePosition(), durable_position);
}

}  // namespace
}  // namespace pairkv
