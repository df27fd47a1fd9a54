// One key as a transaction sees it: the stored value under the transaction's earlier writes.
#ifndef PAIRKV_STORE_STAGED_KEY_H_
#define PAIRKV_STORE_STAGED_KEY_H_

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "store/log_entry.h"
#include "store/record.h"

namespace pairkv {

class StagedKey {
 public:
  StagedKey(std::string_view key, const RecordView& stored);

  std::string_view key() const { return key_; }
  bool exists() const { return view_.type != ValueType::kNone; }
  ValueType type() const { return view_.type; }
  LogIndex version() const { return view_.version; }
  uint64_t expiry_ms() const { return view_.expiry_ms; }
  // Returns true if the expiry time counts from the time of this evaluation.
  bool has_relative_expiry() const { return has_relative_expiry_ && expiry_ms() != 0; }
  void set_has_relative_expiry(bool is_relative) { has_relative_expiry_ = is_relative; }
  size_t value_bytes() const { return value_bytes_; }
  size_t field_count() const { return field_count_; }

  // The result is valid until the next Stage.
  std::string_view GetString();
  std::optional<std::string_view> FindField(std::string_view field) const;
  // Writes each field and its value, in the order of the fields.
  void EncodeFields(Encoder& encoder);

  // Has the visible effect of KeyTable::Apply. The strings of `mutation` outlive this object.
  void Stage(const Mutation& mutation, LogIndex version);

 private:
  // Only allocated for appends and hash writes.
  struct Changes {
    std::string suffix;
    std::string joined_value;
    std::map<std::string_view, std::optional<std::string_view>> fields;
  };

  Changes& GetChanges();
  // Moves the stored fields into `changes_`, which then needs no element for a deleted field.
  void DropDeletedFields();
  void Replace(const RecordView& view);
  void StageField(std::string_view field, std::optional<std::string_view> value);

  std::string_view key_;
  RecordView view_;
  bool has_relative_expiry_ = false;
  size_t value_bytes_ = 0;
  size_t field_count_ = 0;
  std::unique_ptr<Changes> changes_;
};

}  // namespace pairkv

#endif  // PAIRKV_STORE_STAGED_KEY_H_
