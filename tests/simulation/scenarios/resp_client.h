// A connection of a scenario to the RESP port of one of its clients.
#ifndef PAIRKV_TESTS_SIMULATION_SCENARIOS_RESP_CLIENT_H_
#define PAIRKV_TESTS_SIMULATION_SCENARIOS_RESP_CLIENT_H_

#include "resp/reply_parser.h"
#include "tests/simulation/scenarios/scenario.h"

namespace pairkv {

class RespClient final : private Connection::Handler {
 public:
  RespClient(Scenario& scenario, size_t client_index)
      : cluster_(scenario.cluster()),
        connection_(cluster_.driver().Connect(GetRespAddress(scenario.GetClient(client_index)))) {
    connection_->SetHandler(this);
  }

  // `commands` are inline commands.
  void SendCommands(const std::vector<std::string>& commands) {
    for (const std::string& command : commands) connection_->GetOutput().Append(command + "\r\n");
    pending_reply_count_ += commands.size();
  }
  bool has_all_replies() const { return pending_reply_count_ == 0; }
  // Returns the replies since the last call.
  std::vector<resp::Value> WaitForReplies() {
    EXPECT_TRUE(cluster_.RunUntil([this] { return has_all_replies(); }, kFailoverTimeout));
    return std::exchange(replies_, {});
  }
  resp::Value WaitForLastReply() {
    const std::vector<resp::Value> replies = WaitForReplies();
    return replies.empty() ? resp::Value{} : replies.back();
  }
  resp::Value ExecuteCommands(const std::vector<std::string>& commands) {
    SendCommands(commands);
    return WaitForLastReply();
  }

 private:
  size_t OnData(std::string_view input) override {
    for (size_t consumed_bytes = 0;; --pending_reply_count_) {
      resp::Value reply;
      const size_t size = resp::ParseReply(input.substr(consumed_bytes), reply).value();
      if (size == 0) return consumed_bytes;
      consumed_bytes += size;
      replies_.push_back(std::move(reply));
    }
  }
  void OnClosed(const absl::Status& reason) override { ADD_FAILURE() << reason.ToString(); }

  SimCluster& cluster_;
  std::unique_ptr<Connection> connection_;
  size_t pending_reply_count_ = 0;
  std::vector<resp::Value> replies_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_SCENARIOS_RESP_CLIENT_H_
