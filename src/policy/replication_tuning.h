// The policy constants of replication and bucket copies. See tuning.h.
#ifndef PAIRKV_POLICY_REPLICATION_TUNING_H_
#define PAIRKV_POLICY_REPLICATION_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct ReplicationTuning {
  // A lazy entry shares the next sync, or starts one after this long.
  Duration max_lazy_sync_delay = std::chrono::milliseconds(80);
  // Of sending batches again after a reset, and of dialing a bulk channel again. No copy pauses for
  // longer.
  Duration retry_interval = std::chrono::milliseconds(30);
  // Of conditions without an event: a host's acknowledgement, and the entries before an image.
  Duration min_poll_interval = std::chrono::milliseconds(1);

  // From a failover to the first image for its log-only backups, so that a wrong suspicion copies
  // little. See journal/log-only-failover.md.
  Duration image_delay = std::chrono::milliseconds(200);
  // A move is sent in bursts. The pause after each is this multiple of the time that it took.
  // One that took at most the round trip plus `prompt_burst_delay` doubles instead.
  double move_pause_factor = 3;
  Duration prompt_burst_delay = std::chrono::milliseconds(4);
  // CopyPacer. Copies pause while the mean queue delay of a node's requests exceeds the first, and
  // for at most the second after each 32 KiB.
  Duration tolerated_request_delay = std::chrono::milliseconds(2);
  Duration max_chunk_pause = std::chrono::milliseconds(12);
  // What a copy may wait for its target's loop and disk. In the network it waits for one poll.
  Duration copy_queue_delay = std::chrono::milliseconds(10);
  // A target that makes no progress for this long no longer counts against the others.
  Duration stalled_target_delay = std::chrono::milliseconds(100);
  // A suffix up to this size bypasses the windows of the bulk channels.
  size_t max_short_suffix_bytes = size_t{64} << 10U;
  // A primary keeps the entries that a failed member lacks up to this share of the image's size.
  size_t image_bytes_per_suffix_byte = 2;
  size_t min_suffix_bytes = size_t{4} << 10U;

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(max_lazy_sync_delay, retry_interval, min_poll_interval, image_delay,
                               move_pause_factor, copy_queue_delay, stalled_target_delay,
                               image_bytes_per_suffix_byte, prompt_burst_delay, max_chunk_pause);
    // The simulator's workload is light.
    randomizer.DrawParameter(tolerated_request_delay, Duration::zero(),
                             std::chrono::microseconds(100));
    randomizer.DrawParameter(max_short_suffix_bytes, 0, 2048);
    randomizer.DrawParameter(min_suffix_bytes, 0, size_t{64} << 10U);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_REPLICATION_TUNING_H_
