// The policy constants of replication and bucket copies. See tuning.h.
#ifndef PAIRKV_POLICY_REPLICATION_TUNING_H_
#define PAIRKV_POLICY_REPLICATION_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

// A background copy is sent in bursts. The pause after each is a multiple of the time that it took.
struct CopyPace {
  int64_t burst_bytes = 0;
  double pause_factor = 0;
};

struct ReplicationTuning {
  // A lazy entry shares the next sync, or starts one after this long.
  Duration max_lazy_sync_delay = std::chrono::milliseconds(80);
  // Of sending batches again after a reset, and of dialing a bulk channel again.
  Duration retry_interval = std::chrono::milliseconds(30);
  // Of conditions without an event: a host's acknowledgement, and the entries before an image.
  Duration min_poll_interval = std::chrono::milliseconds(1);

  // From a failover to the first image for its log-only backups, so that a wrong suspicion copies
  // little. See journal/log-only-failover.md.
  Duration image_delay = std::chrono::milliseconds(200);
  Duration image_delay_with_live_base = std::chrono::seconds(1);
  CopyPace base_image_pace{int64_t{384} << 10U, 0};
  CopyPace move_pace{int64_t{128} << 10U, 3};
  Duration max_burst_pause = std::chrono::milliseconds(40);
  // What a copy may wait in the network. It may wait as long again for its target's loop and disk.
  Duration copy_queue_delay = std::chrono::milliseconds(5);
  // A target that makes no progress for this long no longer counts against the others.
  Duration stalled_target_delay = std::chrono::milliseconds(100);
  // A suffix up to this size bypasses the windows of the bulk channels.
  size_t max_short_suffix_bytes = size_t{64} << 10U;
  // A primary keeps the entries that a failed member lacks up to this share of the image's size.
  size_t image_bytes_per_suffix_byte = 4;
  size_t min_suffix_bytes = size_t{4} << 10U;

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(max_lazy_sync_delay, retry_interval, min_poll_interval, image_delay,
                               image_delay_with_live_base, base_image_pace.burst_bytes,
                               base_image_pace.pause_factor, move_pace.burst_bytes,
                               move_pace.pause_factor, max_burst_pause, copy_queue_delay,
                               stalled_target_delay, image_bytes_per_suffix_byte);
    randomizer.DrawParameter(max_short_suffix_bytes, 0, 2048);
    randomizer.DrawParameter(min_suffix_bytes, 0, size_t{64} << 10U);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_REPLICATION_TUNING_H_
