// The scripts that EVALSHA can name. Nodes get a body from the gateway when they need it.
#ifndef PAIRKV_RESP_SCRIPT_CACHE_H_
#define PAIRKV_RESP_SCRIPT_CACHE_H_

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

namespace pairkv::resp {

// Thread-safe. Beyond `max_bytes` it evicts the least recently used scripts.
class ScriptCache {
 public:
  using Body = std::shared_ptr<const std::string>;

  explicit ScriptCache(size_t max_bytes = size_t{32} << 20U) : max_bytes_(max_bytes) {}

  // Returns null for an unknown `sha1`, which is in lower case.
  Body FindScript(std::string_view sha1);
  void AddScript(std::string_view sha1, std::string_view body);
  void Clear();

 private:
  struct Entry {
    std::string sha1;
    Body body;

    size_t GetBytes() const { return body->size() + 256; }
  };

  const size_t max_bytes_;
  std::mutex mutex_;
  std::list<Entry> entries_;  // The most recently used is last.
  std::map<std::string_view, std::list<Entry>::iterator> entries_by_sha1_;
  size_t byte_count_ = 0;  // Of `entries_`.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SCRIPT_CACHE_H_
