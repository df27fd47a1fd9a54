// Bounds the memory of the large requests that have only partly arrived, over all clients.
#ifndef PAIRKV_NODE_PARTIAL_REQUEST_LIMITER_H_
#define PAIRKV_NODE_PARTIAL_REQUEST_LIMITER_H_

#include <list>

#include "absl/container/flat_hash_map.h"
#include "runtime/runtime.h"

namespace pairkv {

// Above the limit only the oldest request is read, and a session that has stopped sending is
// closed. The client library resolves or resends the requests of a closed session.
class PartialRequestLimiter {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual size_t ComputeInputLimitBytes() = 0;
    virtual void SetInputPaused(uint64_t session_id, bool is_paused) = 0;
    // Calls RemoveSession.
    virtual void Close(uint64_t session_id) = 0;
  };

  PartialRequestLimiter(Runtime& runtime, Handler& handler)
      : runtime_(runtime), handler_(handler) {}

  // The session's incomplete frames now have `byte_count` bytes.
  void RecordInput(uint64_t session_id, size_t byte_count);
  void RemoveSession(uint64_t session_id);
  size_t byte_count() const { return byte_count_; }

 private:
  struct Entry {
    uint64_t session_id = 0;
    size_t byte_count = 0;
    Time input_time{};  // Of the latest input, or of the end of a pause.
    bool is_paused = false;
  };

  void CheckSessions();

  Runtime& runtime_;
  Handler& handler_;
  std::list<Entry> entries_;  // Oldest first.
  absl::flat_hash_map<uint64_t, std::list<Entry>::iterator> entries_by_session_;
  size_t byte_count_ = 0;
  Timer check_timer_{runtime_, [this] { CheckSessions(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_PARTIAL_REQUEST_LIMITER_H_
