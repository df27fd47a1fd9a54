// A scenario's connection to a RESP server.
#ifndef PAIRKV_TESTS_SIMULATION_SCENARIOS_RESP_CONNECTION_H_
#define PAIRKV_TESTS_SIMULATION_SCENARIOS_RESP_CONNECTION_H_

#include <gtest/gtest.h>

#include "resp/reply_parser.h"
#include "runtime/runtime.h"

namespace pairkv {

struct RespConnection : Connection::Handler {
  size_t OnData(std::string_view input) override {
    for (size_t consumed_bytes = 0;;) {
      resp::Value reply;
      const size_t size = resp::ParseReply(input.substr(consumed_bytes), reply).value();
      if (size == 0) return consumed_bytes;
      consumed_bytes += size;
      replies.push_back(std::move(reply));
    }
  }
  void OnClosed(const absl::Status& reason) override { ADD_FAILURE() << reason.ToString(); }

  std::unique_ptr<Connection> connection;
  std::vector<resp::Value> replies;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_SCENARIOS_RESP_CONNECTION_H_
