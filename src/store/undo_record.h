// What takes a bucket's state back to the position before one entry. The encoding is part of the
// disk format: a sequence of steps, each its index in UndoStep and its fields, which run in
// reverse. undo_record.cc has a shorter encoding for the steps that restore all fields of a hash.
#ifndef PAIRKV_STORE_UNDO_RECORD_H_
#define PAIRKV_STORE_UNDO_RECORD_H_

#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/strings/cord.h"
#include "protocol/cluster_map.h"
#include "store/change_log.h"
#include "store/key_table.h"

namespace pairkv {
namespace undo {

// The first step of every record.
struct RestoreCounters {
  CopyPosition position;
  LogIndex last_delete_version = 0;
  uint64_t result_count = 0;  // Newer results are dropped.
  PAIRKV_FIELDS(position, last_delete_version, result_count)
};

struct ApplyMutation {
  Mutation mutation;
  LogIndex version = 0;
  PAIRKV_FIELDS(mutation, version)
};

struct TruncateValue {
  std::string_view key;
  uint64_t byte_count = 0;
  LogIndex version = 0;
  PAIRKV_FIELDS(key, byte_count, version)
};

struct RestoreOldestResults {
  ResultStamp horizon;
  std::string_view records;
  PAIRKV_FIELDS(horizon, records)
};

struct DropPreparedWrite {
  AttemptId attempt;
  PAIRKV_FIELDS(attempt)
};

struct RestorePreparedWrite {
  LogIndex index = 0;
  std::string_view encoded_entry;
  PAIRKV_FIELDS(index, encoded_entry)
};

struct DropOutcome {
  AttemptId attempt;
  PAIRKV_FIELDS(attempt)
};

struct RestoreOutcome {
  CommitDecision decision;
  std::string_view results;
  PAIRKV_FIELDS(decision, results)
};

struct TruncateUpload {
  UploadId id = 0;
  uint64_t byte_count = 0;  // 0 erases the upload.
  PAIRKV_FIELDS(id, byte_count)
};

struct RestoreUpload {
  UploadEntry upload;
  PAIRKV_FIELDS(upload)
};

// The upload has the bytes of the current value of `key`.
struct RestoreUploadFromKey {
  UploadId id = 0;
  std::string_view key;
  PAIRKV_FIELDS(id, key)
};

struct TruncateChanges {
  uint64_t byte_count = 0;
  PAIRKV_FIELDS(byte_count)
};

struct RestoreOldestChanges {
  ChangeLog::Header header;
  std::string_view bytes;
  PAIRKV_FIELDS(header, bytes)
};

}  // namespace undo

using UndoStep =
    std::variant<undo::RestoreCounters, undo::ApplyMutation, undo::TruncateValue,
                 undo::RestoreOldestResults, undo::DropPreparedWrite, undo::RestorePreparedWrite,
                 undo::DropOutcome, undo::RestoreOutcome, undo::TruncateUpload, undo::RestoreUpload,
                 undo::RestoreUploadFromKey, undo::TruncateChanges, undo::RestoreOldestChanges>;

// Appends steps to one record. Without an output it does nothing.
class UndoWriter {
 public:
  // With `prefix`, the record is `prefix` followed by `output`. Each large value then gets its own
  // allocation, which can reuse the memory of the value that was deleted before it.
  explicit UndoWriter(ByteBuffer* output = nullptr, absl::Cord* prefix = nullptr)
      : output_(output), prefix_(prefix) {}

  bool is_enabled() const { return output_ != nullptr; }
  template <typename Step>
  void AddStep(const Step& step) const {
    if (is_enabled()) WriteValues(FindStepIndex<Step>(), step);
  }
  // Adds the steps that revert `mutation`, which is about to be applied to `table`. Their size
  // follows what the mutation overwrites, not the size of the key's value.
  void AddInverse(const KeyTable& table, const Mutation& mutation) const;

 private:
  static constexpr size_t kMaxOutputBytes = 2048;
  // A record up to this size needs no prefix, and so no allocation.
  static constexpr size_t kMaxFirstOutputBytes = size_t{16} << 10U;

  template <typename Step, size_t kIndex = 0>
  static constexpr size_t FindStepIndex() {
    if constexpr (std::is_same_v<Step, std::variant_alternative_t<kIndex, UndoStep>>) {
      return kIndex;
    } else {
      return FindStepIndex<Step, kIndex + 1>();
    }
  }
  void WriteValues(const auto&... values) const {
    Encoder(*output_).Write(values...);
    if (output_->size() > kMaxOutputBytes && prefix_ != nullptr &&
        (output_->size() > kMaxFirstOutputBytes || !prefix_->empty())) {
      MoveOutputToPrefix();
    }
  }
  void MoveOutputToPrefix() const;

  ByteBuffer* output_;
  absl::Cord* prefix_;
};

bool IsValidUndoRecord(std::string_view record);
// These return nullopt if the first step of `record` is malformed.
std::optional<CopyPosition> DecodeUndoPosition(std::string_view record);
std::optional<CopyPosition> DecodeUndoPosition(const absl::Cord& record);

using UndoStepVisitor = absl::FunctionRef<bool(const UndoStep&)>;

// Calls `visit` with each step, last one first. Returns false if `record` is malformed, or `visit`
// returns false.
bool VisitUndoSteps(std::string_view record, UndoStepVisitor visit);
// As VisitUndoSteps, and frees `record` on the way.
bool ConsumeUndoSteps(absl::Cord record, UndoStepVisitor visit);

}  // namespace pairkv

#endif  // PAIRKV_STORE_UNDO_RECORD_H_
