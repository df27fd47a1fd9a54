// Tells when a client has stopped sending the pipeline that was in progress at some instant.
#ifndef PAIRKV_RESP_PIPELINE_END_DETECTOR_H_
#define PAIRKV_RESP_PIPELINE_END_DETECTOR_H_

#include "runtime/runtime.h"

namespace pairkv::resp {

// RESP does not mark the end of a pipeline, and many clients read no reply before they have sent
// all of one. A pipeline has ended once the input has been idle. A connection that is never idle
// carries separate requests if its client keeps reading the replies. See journal/stock-clients.md.
class PipelineEndDetector {
 public:
  PipelineEndDetector(const Runtime& runtime, const Connection& connection, Duration reply_timeout)
      : runtime_(runtime), connection_(connection), reply_timeout_(reply_timeout) {}

  // Also to be called when reading resumes, because input may have waited in the socket.
  void RecordInput() { last_input_time_ = runtime_.GetTime(); }
  Duration GetIdleTime() const { return runtime_.GetTime() - last_input_time_; }

  // The caller has consumed all input, which ends with a whole command.
  bool HasPipelineEnded(Time since) const {
    return (GetIdleTime() >= reply_timeout_ / 2 ||
            runtime_.GetTime() - since >= 2 * reply_timeout_) &&
           connection_.GetUnacknowledgedBytes() <= kMaxInFlightBytes;
  }

 private:
  // More unacknowledged output than this shows a client that does not read.
  static constexpr size_t kMaxInFlightBytes = size_t{16} << 10U;

  const Runtime& runtime_;
  const Connection& connection_;
  const Duration reply_timeout_;
  Time last_input_time_ = runtime_.GetTime();
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_PIPELINE_END_DETECTOR_H_
