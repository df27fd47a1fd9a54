// Charges the partly received requests and the unsent replies of clients to the MemoryPool.
#ifndef PAIRKV_NODE_SESSION_BUFFERS_H_
#define PAIRKV_NODE_SESSION_BUFFERS_H_

#include <map>

#include "runtime/runtime.h"

namespace pairkv {

// Only a close frees these bytes without the client's help, and its library then resolves or
// resends the session's requests. Sessions with small buffers are not tracked.
class SessionBuffers {
 public:
  struct Usage {
    size_t input_bytes = 0;
    size_t output_bytes = 0;
    size_t sent_bytes = 0;  // Changes whenever the client has received a part of a reply.
  };
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual Usage GetUsage(uint64_t session_id) = 0;
    virtual void SetInputPaused(uint64_t session_id, bool is_paused) = 0;
    // Calls RemoveSession.
    virtual void Close(uint64_t session_id) = 0;
  };

  SessionBuffers(Runtime& runtime, Handler& handler) : runtime_(runtime), handler_(handler) {}

  size_t output_bytes() const { return output_.byte_count(); }
  // Charges the session's buffers until they are empty. While the input of all sessions exceeds its
  // share of the pool, only the oldest request is read.
  void TrackSession(uint64_t session_id);
  // Precedes a large reply to `session_id`. Closes other sessions, the longest stalled first, while
  // the output of all would exceed its share.
  void MakeRoomForReply(uint64_t session_id, size_t reply_bytes);
  // Follows a refusal for lack of memory. For a while, each stalled session is then closed.
  void RecordShortage();
  void RemoveSession(uint64_t session_id);

 private:
  struct Entry {
    Usage usage;
    uint64_t input_sequence = 0;  // Orders the sessions by the start of their partial input.
    Time input_time{};            // Of the latest input, or of the end of a pause.
    Time output_time{};           // Of the start of the output, or of its latest progress.
    bool is_paused = false;
  };

  void UpdateEntry(uint64_t session_id, Entry& entry);
  void CheckSessions();
  void ScheduleCheck();

  Runtime& runtime_;
  Handler& handler_;
  std::map<uint64_t, Entry> entries_;
  MemoryAccount input_{runtime_.memory_pool()};
  MemoryAccount output_{runtime_.memory_pool()};
  uint64_t last_input_sequence_ = 0;
  uint64_t oldest_input_sequence_ = 0;  // As of the last check. Its session is never paused.
  Time shortage_end_time_ = Time::min();
  Timer check_timer_{runtime_, [this] { CheckSessions(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_SESSION_BUFFERS_H_
