// A write-ahead log on a MemoryDisk, with a model of its buckets.
#ifndef PAIRKV_TESTS_UNIT_PERSISTENCE_LOG_FIXTURE_H_
#define PAIRKV_TESTS_UNIT_PERSISTENCE_LOG_FIXTURE_H_

#include <spdlog/spdlog.h>

#include "persistence/write_ahead_log.h"
#include "policy/transport_tuning.h"
#include "runtime/timer_queue.h"
#include "tests/unit/persistence/memory_disk.h"
#include "tests/unit/persistence/string_image.h"

namespace pairkv {

inline constexpr LogOptions kSmallLog{16 << 10, 64 << 10, 64 << 10};
inline constexpr BucketId kBucketCount = 8;
inline constexpr size_t kLargeEntryBytes = size_t{512} << 10U;

class ManualRuntime : public Runtime {
 public:
  const TransportTuning& GetTransportTuning() const override {
    static constexpr TransportTuning kTuning;
    return kTuning;
  }
  explicit ManualRuntime(std::mt19937_64& random) : random_(random) {}

  void RunIteration(Duration elapsed) {
    time_ += elapsed;
    timers_.RunExpired(time_, timers_.next_sequence());
    timers_.RunDeferred();
  }

  Time GetTime() const override { return time_; }
  int64_t GetUnixTimeMs() const override { return ToMilliseconds(time_); }
  uint64_t GenerateRandom() override { return random_(); }
  TimerId Schedule(Duration delay, Callback callback) override {
    return timers_.Schedule(time_ + delay, std::move(callback));
  }
  TimerId Defer(Callback callback) override { return timers_.Defer(std::move(callback)); }
  void Cancel(TimerId id) override { timers_.Cancel(id); }
  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string&, AcceptCallback) override {
    return absl::UnimplementedError("the log uses no network");
  }
  std::unique_ptr<Connection> Connect(const std::string&) override { return nullptr; }

 private:
  std::mt19937_64& random_;
  TimerQueue timers_;
  Time time_{};
};

// A bucket's state is its image followed by its entries.
class WriteAheadLogTest : public testing::Test, public WriteAheadLog::Delegate {
 protected:
  using Buckets = std::map<BucketId, std::string>;

  WriteAheadLogTest() { spdlog::set_level(spdlog::level::off); }

  bool RestoreImage(BucketId bucket, std::string_view image) override {
    EXPECT_TRUE(buckets_.emplace(bucket, image).second) << "a superseded record was not dropped";
    return image != "malformed";
  }
  size_t ReplayEntries(BucketId bucket, std::span<const std::string_view> entries) override {
    const auto end = std::ranges::find(entries, "malformed");
    for (auto entry = entries.begin(); entry != end; ++entry) buckets_[bucket] += *entry;
    return static_cast<size_t>(end - entries.begin());
  }
  void DropBucket(BucketId bucket) override { buckets_.erase(bucket); }
  std::unique_ptr<ImageSource> StartImage(BucketId bucket) override {
    return std::make_unique<StringImage>(buckets_.at(bucket), max_slice_bytes_);
  }
  size_t GetLiveBytes() const override {
    size_t byte_count = 0;
    for (const auto& bucket : buckets_) byte_count += bucket.second.size();
    return byte_count;
  }
  void OnDurable() override { ++durable_count_; }
  void OnLogFailure(const absl::Status&) override { ++failure_count_; }

  // Crashes the log if it is open.
  absl::Status Reopen(const LogOptions& options = kSmallLog) {
    log_.reset();
    buckets_.clear();
    auto disk = std::make_unique<MemoryDisk>(files_, random_);
    disk_ = disk.get();
    auto log = WriteAheadLog::Open(runtime_, std::move(disk), options, *this);
    if (!log.ok()) return log.status();
    log_ = *std::move(log);
    return absl::OkStatus();
  }

  void Sync() {
    log_->RequestSync();
    do {
      runtime_.RunIteration(Duration(1));
    } while (disk_->CompleteOperation());
    ASSERT_EQ(log_->GetDurablePosition(), log_->GetAppendedPosition());
  }

  std::string GenerateBytes(size_t max_bytes) {
    return std::string(random_() % max_bytes, static_cast<char>(random_()));
  }

  LogPosition AppendRandomRecord() {
    const auto bucket = static_cast<BucketId>(random_() % (1 + random_() % kBucketCount));
    const uint64_t choice = random_() % 100;
    if (choice < 2) return log_->AppendIdentity({7, 3, log_->GetIdentity().incarnation + 1});
    if (choice < 4) {
      buckets_.erase(bucket);
      return log_->AppendDrop(bucket);
    }
    if (choice < 10 && bucket < kBucketCount / 2) {
      return log_->AppendImage(bucket, buckets_[bucket] = GenerateBytes(choice < 5 ? 90'000 : 900));
    }
    const std::string entry = GenerateBytes(300);
    buckets_[bucket] += entry;
    return log_->AppendEntry(bucket, entry);
  }

  // Writes 4 full segments and half of a fifth, none of which is released.
  void WriteSeveralSegments() {
    ASSERT_TRUE(Reopen().ok());
    for (BucketId bucket = 0; bucket < 18; ++bucket) {
      log_->AppendImage(bucket, buckets_[bucket] = std::string(4000, 'x'));
      Sync();
    }
    log_.reset();
    ASSERT_EQ(files_.size(), 6);
  }

  // No segment of such a load is free until each bucket has a new image.
  void LoadInterleavedBuckets(const LogOptions& options = kSmallLog) {
    ASSERT_TRUE(Reopen(options).ok());
    for (int round = 0; round < 10; ++round) {
      for (BucketId bucket = 0; bucket < 200; ++bucket) {
        buckets_[bucket] += std::string(1000, 'x');
        log_->AppendEntry(bucket, std::string(1000, 'x'));
        if (bucket % 20 == 0) Sync();
      }
    }
  }

  // The entries overwrite values of bucket 0, so the live data stays constant.
  void ExpectBoundedLogUnderLargeWrites(BucketId bucket_count, size_t image_bytes,
                                        size_t max_log_bytes) {
    max_slice_bytes_ = kLargeEntryBytes;
    ASSERT_TRUE(Reopen().ok());
    for (BucketId bucket = 0; bucket < bucket_count; ++bucket) {
      log_->AppendImage(bucket, buckets_[bucket] = std::string(image_bytes, 'x'));
    }
    Sync();
    const std::string entry(kLargeEntryBytes, 'e');
    for (size_t byte_count = 0; byte_count < 2 * max_log_bytes; byte_count += entry.size()) {
      const LogPosition position = log_->AppendEntry(0, entry);
      log_->RequestSync();
      for (int iteration = 0; log_->GetDurablePosition() < position; ++iteration) {
        ASSERT_LT(iteration, 1000);
        runtime_.RunIteration(Duration(1));
        disk_->CompleteFavoredOperations();
      }
      ASSERT_LT(log_->GetTotalBytes(), max_log_bytes);
    }
    EXPECT_GT(GetCounter("log_urgent_compactions"), 0);
  }

  uint64_t GetCounter(std::string_view name) { return runtime_.counters().Get(name); }

  std::mt19937_64 random_{1};
  ManualRuntime runtime_{random_};
  FileMap files_;
  Buckets buckets_;
  MemoryDisk* disk_ = nullptr;
  std::unique_ptr<WriteAheadLog> log_;
  size_t max_slice_bytes_ = 300;
  int durable_count_ = 0;
  int failure_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_PERSISTENCE_LOG_FIXTURE_H_
