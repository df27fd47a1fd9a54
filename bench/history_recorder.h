// Records every call on a sample of the keys, for `pairkv check-history`.
#ifndef PAIRKV_BENCH_HISTORY_RECORDER_H_
#define PAIRKV_BENCH_HISTORY_RECORDER_H_

#include <memory>
#include <string>

#include "bench/backend.h"
#include "bench/clock.h"
#include "checker/history.h"

namespace pairkv::bench {

// The sample depends only on these values, so all load processes must agree on them.
struct HistoryOptions {
  std::string file;             // Empty to record nothing.
  uint64_t key_divisor = 1000;  // One account key in this many is recorded.
  uint64_t bank_count = 2;      // The first guild banks are recorded.
};

// Belongs to one thread. Copies share a clock, which is monotonic and starts at Unix time.
class HistoryRecorder {
 public:
  HistoryRecorder(HistoryOptions options, uint32_t clock_id);

  // Executes `request` on `backend`, and records its operations on sampled keys.
  void Execute(Backend& backend, CallRequest request, Backend::ResultCallback done);

  // Fails if the history outgrew its limit, since an incomplete one cannot be checked.
  absl::StatusOr<checker::History> TakeHistory();

 private:
  bool IsSampled(std::string_view key) const;

  HistoryOptions options_;
  uint32_t clock_id_;
  Clock::time_point unix_epoch_;
  checker::History history_;
  bool has_overflowed_ = false;
};

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_HISTORY_RECORDER_H_
