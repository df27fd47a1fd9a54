#include "bench/history_recorder.h"

#include <fmt/core.h>

#include <algorithm>

#include "bench/key_space.h"
#include "protocol/keys.h"

namespace pairkv::bench {
namespace {

constexpr size_t kMaxCallCount = 2'000'000;  // About 1 GB of memory.

}  // namespace

HistoryRecorder::HistoryRecorder(HistoryOptions options, uint32_t clock_id)
    : options_(std::move(options)), clock_id_(clock_id), unix_epoch_(ConvertUnixTime(0)) {}

void HistoryRecorder::Execute(Backend& backend, CallRequest request, Backend::ResultCallback done) {
  const bool is_sampled =
      !options_.file.empty() && !has_overflowed_ &&
      std::any_of(request.operations.begin(), request.operations.end(),
                  [this](const Operation& item) { return IsSampled(item.key); });
  if (!is_sampled) {
    backend.ExecuteWithOptions(std::move(request), std::move(done));
    return;
  }
  const size_t index = history_.transactions.size();
  has_overflowed_ = index >= kMaxCallCount;
  history_.transactions.push_back(
      checker::DescribeCall(request.operations, clock_id_, GetTimeSince(unix_epoch_).count(),
                            [this](std::string_view key) { return IsSampled(key); }));
  backend.ExecuteWithOptions(std::move(request),
                             [this, index, done = std::move(done)](Result result) mutable {
                               // Rounding up keeps the recorded interval around the real one.
                               checker::RecordResult(result, GetTimeSince(unix_epoch_).count() + 1,
                                                     history_.transactions[index]);
                               done(std::move(result));
                             });
}

absl::StatusOr<checker::History> HistoryRecorder::TakeHistory() {
  if (has_overflowed_) {
    return absl::ResourceExhaustedError(fmt::format(
        "the history of one thread exceeds {} calls; raise --history-sample", kMaxCallCount));
  }
  return std::move(history_);
}

bool HistoryRecorder::IsSampled(std::string_view key) const {
  if (KeySpace::IsBankName(key)) return KeySpace::ParseNumber(key) < options_.bank_count;
  // Hashing twice makes the sample independent of the bucket.
  const uint64_t hash = HashBytes(key);
  return HashBytes({reinterpret_cast<const char*>(&hash), sizeof(hash)}) % options_.key_divisor ==
         0;
}

}  // namespace pairkv::bench
