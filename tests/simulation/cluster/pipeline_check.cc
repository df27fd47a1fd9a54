#include <array>
#include <deque>

#include "absl/strings/numbers.h"
#include "common/check.h"
#include "resp/reply_parser.h"
#include "tests/simulation/cluster/background_check.h"

namespace pairkv {
namespace {

using Type = resp::Value::Type;

constexpr Duration kMaxThinkTime = std::chrono::milliseconds(400);
constexpr Duration kReplyTimeout = std::chrono::seconds(5);
constexpr Duration kNetworkPollInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxShortPipelineLength = 20;
// Above the number of commands that a server queues for one connection.
constexpr size_t kMaxLongPipelineLength = 6000;

// Nothing else writes the keys of a PipelineCheck, so the replies so far bound each value.
class PipelineCheck final : public BackgroundCheck, private Connection::Handler {
 public:
  PipelineCheck(SimCluster& cluster, bool allows_long_pipelines)
      : BackgroundCheck(cluster),
        orders_by_key_(random_.DrawBool(0.25)),
        long_pipeline_probability_(allows_long_pipelines && random_.DrawBool(0.4) ? 0.3 : 0),
        reply_timer_(cluster.driver(), [this] { Disconnect(); }),
        poll_timer_(cluster.driver(), [this] { PollNetwork(); }) {
    for (Key& key : keys_) key.name = fmt::format("pipeline:{:x}", random_.DrawBits());
    SendPipeline();
    PollNetwork();
  }

 private:
  struct Key {
    std::string name;
    int64_t min_value = 0;
    int64_t max_value = 0;
    int64_t closed_unknown_count = 0;  // Increments without a reply, or of earlier connections.
    int64_t open_unknown_count = 0;    // Increments of this connection that ended -UNKNOWN.
    // A later write has succeeded, so those can no longer apply, and the next value shows which
    // did.
    bool is_settled = false;
    bool follows_unknown_write = false;  // Within the current pipeline.
  };
  // A command whose reply is outstanding. One with neither field has a reply that is ignored.
  struct PendingCommand {
    Key* read_key = nullptr;
    std::vector<Key*> incremented_keys;
    std::string token;
    std::vector<int64_t> replayed_sums;  // If not empty, the block has committed with these.
  };

  Key& DrawKey() { return keys_.at(random_.DrawIndex(keys_.size())); }

  // A server takes input that stalls between two commands for the end of the pipeline. A later
  // write may then succeed, but only once the unknown one can no longer overtake it; see
  // Key::is_settled.
  void PollNetwork() {
    SimNetwork& network = cluster_.network();
    may_input_have_stalled_ |= !network.IsReachable(cluster_.driver().host(), gateway_->host) ||
                               network.options().delay_probability > 0;
    poll_timer_.Start(kNetworkPollInterval);
  }

  void SendCommand(const std::vector<std::string_view>& arguments, PendingCommand command) {
    resp::EncodeCommand(arguments, connection_->GetOutput());
    pending_commands_.push_back(std::move(command));
  }

  void SendPipeline() {
    if (connection_ == nullptr) {
      gateway_ = random_.DrawElement(cluster_.clients());
      connection_ = cluster_.driver().Connect(GetRespAddress(*gateway_));
      connection_->SetHandler(this);
      if (orders_by_key_) SendCommand({"CLIENT", "ORDERING", "KEY"}, {});
    }
    reply_timer_.Start(kReplyTimeout);
    for (Key& key : keys_) key.follows_unknown_write = false;
    may_input_have_stalled_ = false;
    const size_t max_length = random_.DrawBool(long_pipeline_probability_)
                                  ? kMaxLongPipelineLength
                                  : kMaxShortPipelineLength;
    for (size_t count = random_.DrawInteger(1, max_length); count > 0; --count) SendRandomCommand();
    TraceEvent("sent");
  }

  void TraceEvent(std::string_view event) {
    cluster_.simulation().Trace("== {} to {}: {}, pending_commands={}", keys_[0].name,
                                gateway_->name, event, pending_commands_.size());
  }

  void SendRandomCommand() {
    Key& key = DrawKey();
    const size_t percentile = random_.DrawIndex(100);
    if (percentile < 30) return SendCommand({"GET", key.name}, {.read_key = &key});
    if (percentile < 85) return SendCommand({"INCR", key.name}, {.incremented_keys = {&key}});
    if (percentile >= 98 && !committed_blocks_.empty()) {
      return SendBlock(random_.DrawElement(committed_blocks_));
    }
    SendBlock({.incremented_keys = {&key, &DrawKey()},
               .token = uses_tokens_ ? fmt::format("{:x}", random_.DrawBits()) : ""});
  }

  void SendBlock(PendingCommand block) {
    SendCommand({"MULTI"}, {});
    for (const Key* key : block.incremented_keys) SendCommand({"INCR", key->name}, {});
    if (!block.token.empty()) SendCommand({"TXN.ID", block.token}, {});
    if (!block.replayed_sums.empty()) block.incremented_keys.clear();
    SendCommand({"EXEC"}, std::move(block));
  }

  void CheckTokenReply(const PendingCommand& block, const resp::Value& reply) {
    if (reply.type == Type::kError) {
      if (block.replayed_sums.empty() || reply.text.starts_with("UNKNOWN")) return;
      return ReportViolation("pipeline: the replay of a committed token failed\n" + reply.text);
    }
    const std::vector<int64_t> sums = {reply.elements.at(0).integer, reply.elements.at(1).integer};
    if (block.replayed_sums.empty()) {
      committed_blocks_.emplace_back(block).replayed_sums = sums;
    } else if (sums != block.replayed_sums) {
      ReportViolation("pipeline: a replay returned other results");
    }
  }

  size_t OnData(std::string_view input) override {
    for (size_t consumed_bytes = 0;;) {
      resp::Value reply;
      const absl::StatusOr<size_t> size = resp::ParseReply(input.substr(consumed_bytes), reply);
      PAIRKV_CHECK(size.ok(), "malformed RESP reply: {}", size.status().ToString());
      if (*size == 0) return consumed_bytes;
      PAIRKV_CHECK(!pending_commands_.empty(), "unsolicited RESP reply: {}", reply.text);
      consumed_bytes += *size;
      CheckReply(pending_commands_.front(), reply);
      pending_commands_.pop_front();
      reply_timer_.Start(kReplyTimeout);
      if (pending_commands_.empty()) FinishPipeline();
    }
  }

  void OnClosed(const absl::Status& /*reason*/) override { Disconnect(); }

  void Disconnect() {
    connection_.reset();
    for (Key& key : keys_) {
      for (const PendingCommand& command : pending_commands_) {
        key.closed_unknown_count += std::ranges::count(command.incremented_keys, &key);
      }
      key.closed_unknown_count += std::exchange(key.open_unknown_count, 0);
    }
    if (pending_commands_.empty()) return;
    for (const PendingCommand& command : std::exchange(pending_commands_, {}))
      RecordUnknownWrite(command);
    FinishPipeline();
  }

  void FinishPipeline() {
    reply_timer_.Stop();
    ScheduleStep(kMaxThinkTime, [this] { SendPipeline(); });
  }

  void CheckReply(const PendingCommand& command, const resp::Value& reply) {
    if (!command.token.empty()) CheckTokenReply(command, reply);
    if (reply.type == Type::kError) {
      // Every other error promises that the command did not apply.
      if (!reply.text.starts_with("UNKNOWN")) return;
      CountEvent("sim_pipeline_unknown_writes");
      for (Key* key : command.incremented_keys) {
        ++key->open_unknown_count;
        key->is_settled = false;
      }
      TraceEvent("unknown");
      return RecordUnknownWrite(command);
    }
    if (command.read_key != nullptr) {
      int64_t value = 0;
      PAIRKV_CHECK(reply.type == Type::kNull || absl::SimpleAtoi(reply.text, &value),
                   "GET of a counter returned {}", reply.text);
      CheckValue(*command.read_key, value);
    }
    for (size_t index = 0; Key * key : command.incremented_keys) {
      CountEvent("sim_pipeline_increments");
      if (key->follows_unknown_write && !may_input_have_stalled_) {
        TraceEvent("success");
        ReportViolation("pipeline: a write succeeded behind an unknown one");
      }
      for (Key& other : keys_) other.is_settled |= !orders_by_key_ || &other == key;
      ++key->min_value;
      ++key->max_value;
      CheckValue(*key,
                 reply.type == Type::kArray ? reply.elements.at(index++).integer : reply.integer);
    }
  }

  void RecordUnknownWrite(const PendingCommand& command) {
    for (Key* key : command.incremented_keys) {
      ++key->max_value;
      // A block with a token is also unknown if it was never sent.
      if (!command.token.empty()) continue;
      for (Key& other : keys_) other.follows_unknown_write |= !orders_by_key_ || &other == key;
    }
  }

  void CheckValue(Key& key, int64_t value) {
    if (value < key.min_value || value > key.max_value) {
      ReportViolation(fmt::format("pipeline: wrong value\n{}={}, expected {} to {}", key.name,
                                  value, key.min_value, key.max_value));
    }
    key.min_value = value;
    if (!std::exchange(key.is_settled, false)) return;
    key.max_value = std::min(key.max_value, value + key.closed_unknown_count);
    key.open_unknown_count = 0;
  }

  const bool orders_by_key_;
  const double long_pipeline_probability_;
  const bool uses_tokens_ = random_.DrawBool(0.5);
  std::vector<PendingCommand> committed_blocks_;  // With a token.
  Timer reply_timer_;
  Timer poll_timer_;
  bool may_input_have_stalled_ = false;  // Within the current pipeline.
  std::array<Key, 3> keys_;
  const SimProgram* gateway_ = nullptr;
  std::unique_ptr<Connection> connection_;
  std::deque<PendingCommand> pending_commands_;
};

}  // namespace

std::unique_ptr<BackgroundCheck> StartPipelineCheck(SimCluster& cluster,
                                                    bool allows_long_pipelines) {
  return std::make_unique<PipelineCheck>(cluster, allows_long_pipelines);
}

}  // namespace pairkv
