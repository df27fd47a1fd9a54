// Chooses the connections that one server moves to another member of its ServerGroup.
#ifndef PAIRKV_RESP_SESSION_BALANCER_H_
#define PAIRKV_RESP_SESSION_BALANCER_H_

#include <map>
#include <memory>
#include <vector>

#include "client/stall_detector.h"
#include "resp/session.h"

namespace pairkv::resp {

using Sessions = std::map<uint64_t, std::unique_ptr<Session>>;  // By ID.

// Connections stay with the first server until its core is saturated.
class SessionBalancer {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(40);

  SessionBalancer(ServerState& server, Sessions& sessions) : server_(server), sessions_(sessions) {}

  // To be called about every kInterval. Gives up on the moves of the previous call.
  void BalanceSessions();

 private:
  struct Candidate {
    Session* session = nullptr;
    uint64_t command_count = 0;
  };

  double MeasureBusyShare();
  // Returns the sessions that may move, with their commands since the previous call.
  std::vector<Candidate> ListCandidates(uint64_t& total_command_count);

  ServerState& server_;
  Sessions& sessions_;
  // A server that started after a stall would not know that the input is old. This one detects
  // every stall that a client's own detector does.
  StallDetector stalls_{server_.runtime, std::chrono::seconds(1)};
  std::vector<uint64_t> moving_ids_;
  Time report_time_ = server_.runtime.GetTime();
  Duration reported_busy_time_{};
  bool was_saturated_ = false;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SESSION_BALANCER_H_
