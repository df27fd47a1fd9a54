// Which requests of one connection its server's LoadShedder may refuse.
#ifndef PAIRKV_RESP_CONNECTION_SHEDDER_H_
#define PAIRKV_RESP_CONNECTION_SHEDDER_H_

#include <string_view>

#include "resp/command.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// Only a multiplexed connection can build an unbounded backlog of requests that want a quick
// answer. The callers of a pool wait for their replies, and a bulk pipeline for the socket, so
// neither is ever refused. See journal/gateway-overload.md.
class ConnectionShedder {
 public:
  ConnectionShedder(ServerState& server, const TaskQueue& queue) : server_(server), queue_(queue) {}

  // These enclose the tasks of one Connection::Handler::OnData, which get one decision.
  // `is_unprompted`: the input consists of whole requests, and earlier ones have no reply yet.
  void BeginInput(const SessionState& session);
  void EndInput(bool is_unprompted, size_t input_bytes);

  // If one of these returns true, the task gets GetRefusalReply(), and has no other effect.
  bool TryRefuseNewTask(const Task& task);
  bool TryRefuseWaitingTask(const QueuedTask& queued);
  std::string_view GetRefusalReply() const;

  uint8_t unprompted_count() const { return unprompted_count_; }
  // For a connection that another server has had.
  void set_unprompted_count(uint8_t count) { unprompted_count_ = count; }

  void OnTaskQueued(QueuedTask& queued);
  void OnTaskEnded(const QueuedTask& queued);

 private:
  bool IsMultiplexed() const;
  bool IsRefusable(const Task& task) const;
  void RecordRefusal();

  ServerState& server_;
  const TaskQueue& queue_;
  bool prefers_refusals_ = false;
  bool refuses_input_ = false;  // Only between BeginInput and EndInput.
  uint8_t unprompted_count_ = 0;
  Duration input_delay_{};
  Duration latency_{};  // Of the latest request, unless the queue has been empty since.
  LoadShedder::Ticket last_input_ = LoadShedder::kNoTicket;
  Time bulk_end_time_ = Time::min();
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_CONNECTION_SHEDDER_H_
