#include "snapshot/feed_backlog.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <utility>
#include <vector>

namespace pairkv {

void SelectOldestRecords(std::span<BacklogRead> reads, size_t max_bytes) {
  size_t unread_bytes = 0;
  for (BacklogRead& read : reads) {
    read.byte_count = read.log->GetEnd().offset - read.offset;
    unread_bytes += read.byte_count;
  }
  if (unread_bytes <= max_bytes) return;

  const size_t probe_bytes = max_bytes / 64;
  std::vector<ChangeScanner> scanners;
  scanners.reserve(reads.size());
  using Candidate = std::pair<uint64_t, size_t>;  // The time and the index of a log's next record.
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> candidates;
  const auto add_candidate = [&](size_t index) {
    BacklogRead& read = reads[index];
    read.next_time_ms = scanners[index].time_ms();
    candidates.emplace(read.is_probe && read.byte_count <= probe_bytes ? 0 : read.next_time_ms,
                       index);
  };
  for (size_t index = 0; index < reads.size(); ++index) {
    BacklogRead& read = reads[index];
    const uint64_t start_offset = read.log->header.start.offset;
    scanners.emplace_back(*read.log,
                          read.offset - std::min(read.partial_bytes, read.offset - start_offset));
    if (std::exchange(read.byte_count, 0) != 0) add_candidate(index);
  }
  for (size_t remaining_bytes = max_bytes; !candidates.empty();) {
    const size_t index = candidates.top().second;
    candidates.pop();
    BacklogRead& read = reads[index];
    const uint64_t selected_end = read.offset + read.byte_count;
    // The cursor lies beyond the record only if `partial_bytes` is wrong.
    const uint64_t record_end = scanners[index].end_offset() > selected_end
                                    ? scanners[index].end_offset()
                                    : read.log->GetEnd().offset;
    const size_t record_bytes = record_end - selected_end;
    read.byte_count += std::min(record_bytes, remaining_bytes);
    if (record_bytes > remaining_bytes) return;
    remaining_bytes -= record_bytes;
    if (record_end < read.log->GetEnd().offset && scanners[index].Advance()) add_candidate(index);
  }
}

}  // namespace pairkv
