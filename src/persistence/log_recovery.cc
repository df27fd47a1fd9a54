#include "persistence/log_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "absl/functional/function_ref.h"
#include "common/format_version.h"
#include "persistence/sorted_replay.h"

namespace pairkv {
namespace {

// The replay leaves the buffers of the MemoryPool unused, which are a larger part of the limit.
constexpr size_t kReadAheadDivisor = 16;

// The valid batches at the start of a segment.
struct SegmentScan {
  size_t file_bytes = 0;
  LogPosition start_position = 0;
  std::optional<BatchHeader> last_batch;
  bool has_torn_write = false;
  std::string damage;  // Empty if there is none.
};

using RecordVisitor = absl::FunctionRef<void(const LogRecord&, LogPosition)>;

absl::Status VisitRecords(const BatchHeader& header, std::string_view payload,
                          RecordVisitor visit) {
  for (Decoder decoder(payload); !decoder.empty();) {
    const LogPosition position = header.GetEndPosition() - decoder.remaining().size();
    LogRecord record;
    if (!decoder.Read(record) || record.type > RecordType::kIdentity) {
      return MakeRecordError(record.bucket, position);
    }
    visit(record, position);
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

class LogRecovery {
 public:
  LogRecovery(Runtime& runtime, Disk& disk, WriteAheadLog::Delegate& delegate)
      : runtime_(runtime), disk_(disk), replay_(delegate) {}

  absl::StatusOr<RecoveredLog> Recover() {
    if (absl::Status status = ListSegments(); !status.ok()) return status;
    absl::StatusOr<std::string> damage = FindRetainedSegments();
    if (damage.ok() && damage->empty()) {
      damage = ReplaySegments();
      disk_.StopReadAhead();
    }
    if (!damage.ok()) return damage.status();
    if (!damage->empty()) return ReplaceDamagedLog(*damage);
    if (absl::Status status = replay_.GetFirstError(); !status.ok()) return status;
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

  // Goes from the newest segment back to the oldest needed one. Once it has found the last batch,
  // it reads only the first header of each. Returns a description of any damage, or an empty
  // string.
  absl::StatusOr<std::string> FindRetainedSegments() {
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
      if (!files.retained.empty()) {
        const absl::StatusOr<FileContent> block = disk_.ReadFirstBlock(name.ToString());
        if (!block.ok()) return block.status();
        const std::optional<BatchHeader> header = ReadBatchHeader(name, *block, 0);
        if (!header) return fmt::format("{} has an invalid batch at offset 0", name.ToString());
        files.retained.push_front({.name = name, .end_position = start_position});
        start_position = header->start_position;
        continue;
      }
      const absl::StatusOr<FileContent> content = disk_.ReadFile(name.ToString());
      if (!content.ok()) return content.status();
      const absl::StatusOr<SegmentScan> scan =
          ScanSegment(name, *content, [](const LogRecord& /*record*/, LogPosition /*position*/) {});
      if (!scan.ok()) return scan.status();
      if (!scan->damage.empty()) return scan->damage;
      if (scan->has_torn_write) runtime_.counters().Increment("log_torn_writes");
      if (!scan->last_batch) {
        files.unused.push_front({name, scan->file_bytes});
        continue;
      }
      AdoptLastBatch(name, *scan->last_batch);
      files.retained.push_front({.name = name, .end_position = log_.end_position});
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

  // Validates and replays in one pass. The result is as that of FindRetainedSegments.
  absl::StatusOr<std::string> ReplaySegments() {
    std::vector<std::string> file_names;
    for (const Segment& segment : log_.files.retained)
      file_names.push_back(segment.name.ToString());
    disk_.StartReadAhead(file_names, runtime_.memory_pool().limit_bytes() / kReadAheadDivisor);
    const auto add_record = [this](const LogRecord& record, LogPosition position) {
      if (position < retained_position_ || record.type == RecordType::kIdentity) return;
      log_.pins.AddRecord(record, position);
      replay_.AddRecord(record, position);
    };
    for (Segment& segment : log_.files.retained) {
      const absl::StatusOr<FileContent> content = disk_.ReadFile(segment.name.ToString());
      if (!content.ok()) return content.status();
      const absl::StatusOr<SegmentScan> scan = ScanSegment(segment.name, *content, add_record);
      if (!scan.ok()) return scan.status();
      if (!scan->damage.empty()) return scan->damage;
      if (!scan->last_batch || scan->last_batch->GetEndPosition() != segment.end_position) {
        return fmt::format("{} does not end at position {}", segment.name.ToString(),
                           segment.end_position);
      }
      segment.file_bytes = scan->file_bytes;
      replay_.ReplayAddedRecords();
    }
    return std::string();
  }

  RecoveredLog ReplaceDamagedLog(const std::string& damage) {
    spdlog::error("The log is damaged: {}. Keeping its files as *.damaged and starting empty.",
                  damage);
    runtime_.counters().Increment("log_quarantines");
    replay_.DropAllBuckets();
    RecoveredLog empty_log;
    empty_log.files.generation = log_.files.generation + 1;
    empty_log.files.marked_format_version = log_.files.marked_format_version;
    empty_log.files.damaged = std::move(log_.files.damaged);
    empty_log.files.damaged.insert(empty_log.files.damaged.end(), names_.begin(), names_.end());
    return empty_log;
  }

  Runtime& runtime_;
  Disk& disk_;
  SortedReplay replay_;
  std::vector<SegmentName> names_;  // Of the newest generation, in order.
  LogPosition retained_position_ = 0;
  RecoveredLog log_;
};

}  // namespace

absl::StatusOr<RecoveredLog> RecoverLog(Runtime& runtime, Disk& disk,
                                        WriteAheadLog::Delegate& delegate) {
  return LogRecovery(runtime, disk, delegate).Recover();
}

}  // namespace pairkv
