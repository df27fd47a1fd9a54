// Requests that bypass the client library.
#ifndef PAIRKV_TESTS_SIMULATION_SCENARIOS_RAW_REQUEST_H_
#define PAIRKV_TESTS_SIMULATION_SCENARIOS_RAW_REQUEST_H_

#include <map>

#include "protocol/channel.h"
#include "store/evaluator.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {

// A channel to the primary of one bucket.
class RawSession final : public Channel::Handler {
 public:
  RawSession(Scenario& scenario, const std::string& key)
      : cluster_(scenario.cluster()),
        route_(scenario.GetRoute(key)),
        channel_(cluster_.driver(), cluster_.GetMap().nodes()[route_.primary.node].address, Hello{},
                 *this) {}

  Channel& channel() { return channel_; }
  bool is_closed() const { return is_closed_; }

  // Returns the ID of the request.
  uint64_t SendRequest(const std::vector<OperationView>& operations,
                       ExecuteMode mode = ExecuteMode::kPlain) {
    channel_.Send(Request{++last_id_, RequestKind::kExecute, route_.bucket, route_.epoch,
                          EncodeToString(operations), mode});
    return last_id_;
  }
  // Returns ReplyCode::kUnknown if no reply arrives within `timeout`.
  Verdict WaitForReply(uint64_t id, Duration timeout = kFailoverTimeout) {
    return cluster_.RunUntil([&] { return verdicts_.contains(id); }, timeout)
               ? verdicts_.at(id)
               : Verdict{ReplyCode::kUnknown};
  }

 private:
  bool OnMessage(Channel& /*channel*/, MessageType /*type*/, std::string_view payload) override {
    Reply reply;
    if (!Decode(payload, reply)) return false;
    verdicts_[reply.id] = {reply.code, reply.error, reply.failed_index};
    return true;
  }
  void OnClose(Channel& /*channel*/, const absl::Status& /*reason*/) override { is_closed_ = true; }

  SimCluster& cluster_;
  const Route route_;
  Channel channel_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Verdict> verdicts_;
  bool is_closed_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_SCENARIOS_RAW_REQUEST_H_
