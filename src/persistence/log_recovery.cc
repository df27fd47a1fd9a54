#include "persistence/log_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/functional/function_ref.h"
#include "common/format_version.h"
#include "common/prefetch.h"

namespace pairkv {
namespace {

// Bounds the memory of the replay. A segment of the main job has about as many.
constexpr size_t kMaxSortedRecordCount = size_t{1} << 18U;

// The valid batches at the start of a segment.
struct SegmentScan {
  size_t file_bytes = 0;
  LogPosition start_position = 0;
  std::optional<BatchHeader> last_batch;
  bool has_torn_write = false;
  std::string damage;  // Empty if there is none.
};

struct PositionedRecord : LogRecord {
  LogPosition position = 0;
};

absl::Status MakeRecordError(const LogRecord& record, LogPosition position) {
  return absl::DataLossError(fmt::format("the log record of bucket {} at position {} is malformed",
                                         record.bucket, position));
}

using RecordVisitor = absl::FunctionRef<bool(const LogRecord&, LogPosition)>;

absl::Status VisitRecords(const BatchHeader& header, std::string_view payload,
                          RecordVisitor visit) {
  for (Decoder decoder(payload); !decoder.empty();) {
    const LogPosition position = header.GetEndPosition() - decoder.remaining().size();
    LogRecord record;
    if (!decoder.Read(record) || record.type > RecordType::kIdentity || !visit(record, position)) {
      return MakeRecordError(record, position);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<SegmentScan> ScanSegment(const SegmentName& name, std::string_view content,
                                        RecordVisitor visit) {
  SegmentScan scan{.file_bytes = content.size()};
  size_t offset = 0;
  while (const std::optional<BatchHeader> header = ReadBatchHeader(name, content, offset)) {
    const std::optional<std::string_view> payload = ReadBatchPayload(*header, content, offset);
    scan.has_torn_write = !payload;
    if (!payload) break;
    if (!scan.last_batch) scan.start_position = header->start_position;
    if (absl::Status status = VisitRecords(*header, *payload, visit); !status.ok()) return status;
    scan.last_batch = header;
    offset += header->GetPaddedBytes();
  }
  // A batch is written only after its predecessor is durable, so no header follows a torn write.
  for (size_t later = offset + kDiskBlockBytes; later < content.size(); later += kDiskBlockBytes) {
    if (ReadBatchHeader(name, content, later)) {
      scan.damage = fmt::format("{} has an invalid batch at offset {} and a valid one at {}",
                                name.ToString(), offset, later);
      break;
    }
  }
  return scan;
}

// In the order of the log, each record would find the state of its bucket outside the cache.
absl::Status ReplayByBucket(std::vector<PositionedRecord>& records,
                            WriteAheadLog::Delegate& delegate) {
  constexpr size_t kPrefetchDistance = 4;
  std::ranges::stable_sort(records, {}, &PositionedRecord::bucket);
  for (size_t index = 0; index < records.size(); ++index) {
    if (index + kPrefetchDistance < records.size())
      PrefetchString(records[index + kPrefetchDistance].bytes);
    const PositionedRecord& record = records[index];
    const bool is_valid = record.type == RecordType::kImage
                              ? delegate.RestoreImage(record.bucket, record.bytes)
                              : delegate.ReplayEntry(record.bucket, record.bytes);
    if (!is_valid) return MakeRecordError(record, record.position);
  }
  return absl::OkStatus();
}

class LogRecovery {
 public:
  LogRecovery(Disk& disk, Counters& counters) : disk_(disk), counters_(counters) {}

  absl::StatusOr<RecoveredLog> Recover(WriteAheadLog::Delegate& delegate) {
    if (absl::Status status = ListSegments(); !status.ok()) return status;
    const absl::StatusOr<std::string> damage = ValidateSegments();
    if (!damage.ok()) return damage.status();
    if (!damage->empty()) return ReplaceDamagedLog(*damage);
    if (absl::Status status = ReplayRecords(delegate); !status.ok()) return status;
    return std::move(log_);
  }

 private:
  absl::Status ListSegments() {
    const absl::StatusOr<std::vector<std::string>> file_names = disk_.ListFiles();
    if (!file_names.ok()) return file_names.status();
    for (const std::string& file_name : *file_names) {
      const absl::StatusOr<std::optional<SegmentName>> name = ParseSegmentName(file_name);
      if (!name.ok()) return name.status();
      if (*name) names_.push_back(**name);
    }
    for (uint32_t version = 2; version <= kMaxFormatVersion; ++version) {
      if (absl::c_linear_search(*file_names, GetVersionMarkerName(version))) {
        log_.files.marked_format_version = version;
      }
    }
    if (names_.empty()) return absl::OkStatus();
    std::sort(names_.begin(), names_.end());
    log_.files.generation = names_.back().generation;
    const auto first =
        std::lower_bound(names_.begin(), names_.end(), SegmentName{log_.files.generation});
    log_.files.damaged.assign(names_.begin(), first);
    names_.erase(names_.begin(), first);
    return absl::OkStatus();
  }

  // Reads from the newest segment back to the oldest needed one, and finds the last image or
  // drop of each bucket. Returns a description of the damage, or an empty string.
  absl::StatusOr<std::string> ValidateSegments() {
    const auto find_bases = [this](const LogRecord& record, LogPosition position) {
      if (record.type == RecordType::kImage || record.type == RecordType::kDrop) {
        LogPosition& base = base_positions_[record.bucket];
        base = std::max(base, position);
      }
      return true;
    };
    SegmentInventory& files = log_.files;
    LogPosition start_position = 0;  // Of files.retained.
    for (size_t index = names_.size(); index-- > 0;) {
      const SegmentName& name = names_[index];
      if (!files.retained.empty() && start_position <= retained_position_) {
        files.released.push_back({.name = name});  // With no known size, it is not reused.
        continue;
      }
      if (index + 1 < names_.size() && name.sequence + 1 != names_[index + 1].sequence) {
        return fmt::format("segment {} is missing", name.sequence + 1);
      }
      const absl::StatusOr<FileContent> content = disk_.ReadFile(name.ToString());
      if (!content.ok()) return content.status();
      const absl::StatusOr<SegmentScan> scan = ScanSegment(name, *content, find_bases);
      if (!scan.ok()) return scan.status();
      if (!scan->damage.empty()) return scan->damage;
      if (files.retained.empty()) {
        if (scan->has_torn_write) counters_.Increment("log_torn_writes");
        if (!scan->last_batch) {
          files.unused.push_front({name, scan->file_bytes});
          continue;
        }
        AdoptLastBatch(name, *scan->last_batch);
      } else if (!scan->last_batch || scan->last_batch->GetEndPosition() != start_position) {
        return fmt::format("{} does not end at position {}", name.ToString(), start_position);
      }
      files.retained.push_front({name, scan->file_bytes, scan->last_batch->GetEndPosition()});
      start_position = scan->start_position;
    }
    if (start_position > retained_position_ ||
        (files.retained.empty() && !names_.empty() && names_.front().sequence != 1)) {
      return fmt::format("segment {} is missing", names_.front().sequence - 1);
    }
    return std::string();
  }

  void AdoptLastBatch(const SegmentName& name, const BatchHeader& header) {
    log_.files.next_sequence = name.sequence + 1;
    log_.identity = {header.cluster_id, header.node, header.incarnation, header.incarnation_tag};
    log_.end_position = header.GetEndPosition();
    retained_position_ = header.retained_position;
  }

  absl::Status ReplayRecords(WriteAheadLog::Delegate& delegate) {
    std::vector<PositionedRecord> records;
    absl::Status status;
    const auto replay_records = [&] {
      status = ReplayByBucket(records, delegate);
      records.clear();
      return status.ok();
    };
    const auto collect = [&](const LogRecord& record, LogPosition position) {
      if (record.type == RecordType::kIdentity || record.type == RecordType::kDrop ||
          position < base_positions_[record.bucket]) {
        return true;
      }
      log_.pins.AddRecord(record, position);
      records.push_back({record, position});
      return records.size() < kMaxSortedRecordCount || replay_records();
    };
    for (const Segment& segment : log_.files.retained) {
      const absl::StatusOr<FileContent> content = disk_.ReadFile(segment.name.ToString());
      if (!content.ok()) return content.status();
      const absl::StatusOr<SegmentScan> scan = ScanSegment(segment.name, *content, collect);
      if (!scan.ok()) return status.ok() ? scan.status() : status;
      if (!scan->last_batch || scan->last_batch->GetEndPosition() != segment.end_position) {
        return absl::DataLossError(segment.name.ToString() + " changed during recovery");
      }
      if (!replay_records()) return status;
    }
    return absl::OkStatus();
  }

  RecoveredLog ReplaceDamagedLog(const std::string& damage) {
    spdlog::error("The log is damaged: {}. Keeping its files as *.damaged and starting empty.",
                  damage);
    counters_.Increment("log_quarantines");
    RecoveredLog empty_log;
    empty_log.files.generation = log_.files.generation + 1;
    empty_log.files.marked_format_version = log_.files.marked_format_version;
    empty_log.files.damaged = std::move(log_.files.damaged);
    empty_log.files.damaged.insert(empty_log.files.damaged.end(), names_.begin(), names_.end());
    return empty_log;
  }

  Disk& disk_;
  Counters& counters_;
  std::vector<SegmentName> names_;  // Of the newest generation, in order.
  absl::flat_hash_map<BucketId, LogPosition> base_positions_;  // Of the last image or drop.
  LogPosition retained_position_ = 0;
  RecoveredLog log_;
};

}  // namespace

absl::StatusOr<RecoveredLog> RecoverLog(Disk& disk, Counters& counters,
                                        WriteAheadLog::Delegate& delegate) {
  return LogRecovery(disk, counters).Recover(delegate);
}

}  // namespace pairkv
