// The policy constants of the RESP front end. See tuning.h.
#ifndef PAIRKV_POLICY_RESP_TUNING_H_
#define PAIRKV_POLICY_RESP_TUNING_H_

#include "policy/tuning_parameter.h"

namespace pairkv {

struct RespTuning {
  // What a command still gets if it starts after its deadline, behind a long pipeline.
  Duration late_call_timeout = std::chrono::milliseconds(300);
  // After this time a call counts as stalled. A merged read then ends, so that its healthy keys are
  // read separately, and other connections no longer wait for the call's keys or its reply bytes.
  Duration stall_timeout = std::chrono::milliseconds(150);

  // A single write with fewer operations locks few keys, and bypasses the GroupScheduler.
  size_t min_scheduled_operation_count = 4;
  // It also does after this many of its shared transactions have conflicted.
  size_t max_scheduled_conflict_count = 4;
  // After a conflict on a hot key, up to this many commands run alone. It does not grow with the
  // conflicts, because the last winner would then keep the hot keys.
  size_t max_backoff_command_count = 8;
  // After this many such conflicts in a row, the group size is halved instead.
  size_t max_hot_conflict_count = 24;

  // The expected reply bytes of all calls in flight, beyond which large reads queue.
  size_t reply_budget_bytes = size_t{4} << 20U;
  // The expected reply bytes of one merged call, while that budget has room.
  size_t max_group_reply_bytes = size_t{1} << 20U;
  // The same while it has none. A smaller read never queues.
  size_t small_reply_bytes = size_t{64} << 10U;
  // The predicted size of a value before any reply, which bounds a burst of new connections.
  size_t initial_value_bytes = size_t{1} << 20U;

  void RandomizeParameters(TuningRandomizer& randomizer) {
    randomizer.ScaleParameters(late_call_timeout, stall_timeout, min_scheduled_operation_count,
                               max_scheduled_conflict_count, max_backoff_command_count,
                               max_hot_conflict_count, max_group_reply_bytes, small_reply_bytes,
                               initial_value_bytes);
    randomizer.DrawParameter(reply_budget_bytes, 1, 4 * small_reply_bytes);
  }
};

}  // namespace pairkv

#endif  // PAIRKV_POLICY_RESP_TUNING_H_
