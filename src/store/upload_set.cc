#include "store/upload_set.h"

#include "common/planted_bug.h"
#include "pairkv/operation.h"

namespace pairkv {

bool UploadSet::AddPart(const UploadEntry& part) {
  const UploadEntry previous = Find(part.id).value_or(UploadEntry{part.id, part.value_bytes});
  if (part.bytes.empty() || part.value_bytes > kMaxValueBytes ||
      part.value_bytes != previous.value_bytes ||
      previous.bytes.size() + part.bytes.size() > part.value_bytes) {
    return false;
  }
  if (empty()) uploads_ = std::make_unique<std::map<UploadId, Upload>>();
  Upload& upload = (*uploads_)[part.id];
  upload.value_bytes = part.value_bytes;
  upload.bytes.Reserve(part.value_bytes - upload.bytes.size());
  upload.bytes.Append(part.bytes);
  return true;
}

void UploadSet::Truncate(UploadId id, size_t byte_count) {
  const std::optional<UploadEntry> upload = Find(id);
  if (!upload || byte_count >= upload->bytes.size()) return;
  if (byte_count > 0) return uploads_->at(id).bytes.Truncate(byte_count);
  uploads_->erase(id);
  if (uploads_->empty()) uploads_.reset();
}

std::optional<UploadEntry> UploadSet::Find(UploadId id) const {
  if (empty() || !uploads_->contains(id)) return std::nullopt;
  const Upload& upload = uploads_->at(id);
  return UploadEntry{id, upload.value_bytes, upload.bytes.view()};
}

std::optional<UploadId> UploadSet::FindValue(std::string_view value, UploadId previous_id) const {
  if (empty()) return std::nullopt;
  for (auto next = uploads_->upper_bound(previous_id); next != uploads_->end(); ++next) {
    const auto& [id, upload] = *next;
    if (upload.value_bytes == value.size() &&
        (upload.bytes.view() == value || IsPlanted(PlantedBug::kUploadMatchesBySize))) {
      return id;
    }
  }
  return std::nullopt;
}

std::vector<UploadEntry> UploadSet::ListUploads() const {
  std::vector<UploadEntry> entries;
  if (empty()) return entries;
  for (const auto& [id, upload] : *uploads_) {
    entries.push_back({id, upload.value_bytes, upload.bytes.view()});
  }
  return entries;
}

}  // namespace pairkv
