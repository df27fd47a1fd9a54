// Copies the feed of a cluster into an archive, and acknowledges what is synced there.
#ifndef PAIRKV_ARCHIVE_FEED_ARCHIVER_H_
#define PAIRKV_ARCHIVE_FEED_ARCHIVER_H_

#include <functional>
#include <optional>

#include "archive/archive_writer.h"
#include "feed/feed_reader.h"

namespace pairkv {

struct ArchiverOptions {
  FeedReaderOptions reader;  // The archive provides its position.
  uint64_t keep_us = 0;      // Older segments are deleted. 0 keeps all.
  // The least time from the start of one block to the next, unless that has `block_bytes`.
  Duration block_interval = std::chrono::milliseconds(100);
  Duration idle_block_interval = std::chrono::milliseconds(500);  // For one without events.
  Duration retry_interval = std::chrono::seconds(1);
  size_t block_bytes = size_t{16} << 20U;  // With this many pending bytes, the reader pauses.
};

struct ArchiverProgress {
  FeedTimestamp start = 0;  // These three describe the synced blocks.
  FeedTimestamp end = 0;
  uint64_t stored_bytes = 0;
  uint64_t event_count = 0;  // These count from the start of the process.
  uint64_t event_bytes = 0;
  uint64_t gap_count = 0;  // Without those with which a new archive starts.
  uint64_t write_failure_count = 0;
  absl::Status write_status;  // Of the last write. One that fails, as on a full disk, is repeated.
};

class FeedArchiver final : private FeedReader::Handler {
 public:
  // Runs `work`, which blocks, on any thread, and then `done` on the archiver's runtime. Neither
  // may run after the archiver's destruction.
  using Executor = std::function<void(Callback work, Callback done)>;

  FeedArchiver(Runtime& runtime, ArchiverOptions options, ArchiveWriter writer, Executor executor);

  const ArchiverProgress& progress() const { return progress_; }
  absl::Status GetReaderStatus() const { return reader_.GetStatus(); }

 private:
  void OnBatch(FeedBatch batch) override;
  void WriteBlockIfDue();
  absl::Status WriteBlock(uint64_t now_us);
  void OnBlockWritten();
  void CopyWriterProgress();

  Runtime& runtime_;
  const ArchiverOptions options_;
  Executor executor_;
  ArchiverProgress progress_;
  bool has_transaction_;  // False only in a new archive.
  // The batches that no block has yet.
  FeedTimestamp pending_start_;
  FeedTimestamp pending_end_;
  ByteBuffer pending_events_;
  uint64_t gap_end_ms_ = 0;  // When the last gap was received.
  Time last_write_time_{};
  Time next_gap_log_time_{};
  // While this is true, only the executor uses the next three.
  bool is_writing_ = false;
  ArchiveWriter writer_;
  NewBlock block_;
  absl::Status write_status_;
  Timer write_timer_{runtime_, [this] { WriteBlockIfDue(); }};
  FeedReader reader_;
};

}  // namespace pairkv

#endif  // PAIRKV_ARCHIVE_FEED_ARCHIVER_H_
