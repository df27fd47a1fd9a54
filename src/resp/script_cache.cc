#include "resp/script_cache.h"

namespace pairkv::resp {

ScriptCache::Body ScriptCache::FindScript(std::string_view sha1) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_sha1_.find(sha1);
  if (found == entries_by_sha1_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, found->second);
  return found->second->body;
}

void ScriptCache::AddScript(std::string_view sha1, std::string_view body) {
  const std::lock_guard lock(mutex_);
  if (entries_by_sha1_.contains(sha1)) return;
  const auto entry =
      entries_.insert(entries_.end(), {std::string(sha1), std::make_shared<std::string>(body)});
  entries_by_sha1_.emplace(entry->sha1, entry);
  for (byte_count_ += entry->GetBytes(); byte_count_ > max_bytes_; entries_.pop_front()) {
    byte_count_ -= entries_.front().GetBytes();
    entries_by_sha1_.erase(entries_.front().sha1);
  }
}

void ScriptCache::Clear() {
  const std::lock_guard lock(mutex_);
  entries_by_sha1_.clear();
  entries_.clear();
  byte_count_ = 0;
}

}  // namespace pairkv::resp
