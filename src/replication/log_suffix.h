// Consecutive entries of one bucket's log.
#ifndef PAIRKV_REPLICATION_LOG_SUFFIX_H_
#define PAIRKV_REPLICATION_LOG_SUFFIX_H_

#include <optional>
#include <string_view>

#include "protocol/cluster_map.h"

namespace pairkv {

// The entries that follow `start`. Since equal positions imply equal copies, they continue any copy
// whose position is `start` or that of one of the entries.
struct SuffixView {
  CopyPosition start;
  std::string_view entries;  // Each encoded as a string, without a count.

  // Removes and returns the first entry. Returns nullopt if there is none, or if it is malformed or
  // a forced marker.
  std::optional<std::string_view> PopEntry();
  // Returns the part after `position`, or nullopt unless the suffix passes through `position`.
  std::optional<SuffixView> FindPartAfter(CopyPosition position) const;
  // Returns the longest part at the end of a well-formed suffix that has at most `max_bytes`.
  SuffixView GetLastPart(size_t max_bytes) const;
  // Returns nullopt if PopEntry refuses an entry.
  std::optional<CopyPosition> ComputeEnd() const;
};

class LogSuffix {
 public:
  explicit LogSuffix(CopyPosition start) : start_(start), end_(start) {}

  SuffixView view() const { return {start_, entries_.view()}; }
  const CopyPosition& end() const { return end_; }
  size_t byte_count() const { return entries_.size(); }

  // Returns false, and changes nothing, for an entry that SuffixView::PopEntry refuses.
  [[nodiscard]] bool AppendEntry(std::string_view entry);
  // Drops the entries up to `position`. Returns false unless the suffix passes through it.
  bool TrimEntries(CopyPosition position);

 private:
  CopyPosition start_;
  CopyPosition end_;
  ByteBuffer entries_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_LOG_SUFFIX_H_
