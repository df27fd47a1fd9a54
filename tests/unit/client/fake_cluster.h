// Simulated nodes that serve the map by themselves and leave every request to the test.
#ifndef PAIRKV_TESTS_UNIT_CLIENT_FAKE_CLUSTER_H_
#define PAIRKV_TESTS_UNIT_CLIENT_FAKE_CLUSTER_H_

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/client_core.h"
#include "policy/backlog_monitor.h"
#include "protocol/channel.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

struct ReceivedRequest {
  NodeId node = kNoNode;
  uint64_t channel_id = 0;
  uint64_t generation = 0;
  uint64_t id = 0;
  RequestKind kind = RequestKind::kExecute;
  BucketId bucket = 0;
  Epoch epoch = 0;
  std::string body;
  ExecuteMode mode = ExecuteMode::kPlain;

  // `may_be_unconfirmed` is for a client with enough load for parallel confirmation.
  std::vector<OperationView> DecodeOperations(bool may_be_unconfirmed = false) const;
  ResolveBody DecodeResolve() const;
};

class FakeNode final : private Channel::Handler {
 public:
  FakeNode(SimNetwork& network, NodeId id, const ClusterMap& map, const Credentials& credentials,
           std::deque<ReceivedRequest>& requests);

  SimProcess& process() { return process_; }
  size_t channel_count() const { return channels_.size(); }
  size_t map_request_count() const { return map_request_count_; }
  size_t ping_count() const { return ping_count_; }
  size_t report_count() const { return report_count_; }
  BacklogState GetBacklogState() const { return backlog_.GetState(process_.GetTime()); }
  uint64_t GetNodeTimeMs() const { return ToMilliseconds(process_.GetTime()); }

  void SendReply(const ReceivedRequest& request, Reply reply);
  // On the channel of `request`.
  void SendCredit(const ReceivedRequest& request, uint32_t calls_per_second,
                  const BacklogState& backlog = {});
  void AnswerLongPolls();
  void CloseChannels();

 private:
  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;
  uint64_t FindChannelId(const Channel& channel) const;
  void AnswerLongPoll(uint64_t channel_id);

  const NodeId id_;
  const ClusterMap& map_;
  std::deque<ReceivedRequest>& requests_;
  SimProcess process_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, std::unique_ptr<Channel>> channels_;
  std::map<uint64_t, MapVersion> long_polls_;  // The base version, by channel ID.
  BacklogMonitor backlog_;
  uint64_t last_channel_id_ = 0;
  size_t map_request_count_ = 0;
  size_t ping_count_ = 0;
  size_t report_count_ = 0;
};

// Bucket b starts in epoch 1, with node b % 4 as its primary and the next node as its backup.
class ClientTest : public testing::Test {
 protected:
  static constexpr NodeId kNodeCount = 4;
  static constexpr BucketId kBucketCount = 8;
  using ResultSlot = std::shared_ptr<std::optional<Result>>;

  ClientTest();

  // Returns the `ordinal`-th key that hashes to `bucket`.
  static std::string MakeKey(BucketId bucket, int ordinal = 0);
  static Operation MakeGet(BucketId bucket) { return {.key = MakeKey(bucket)}; }
  static Operation MakeIncrement(BucketId bucket) {
    return {.code = OpCode::kIncrement, .key = MakeKey(bucket), .number = 1};
  }

  // Creates the client from `options_` on first use.
  ClientCore& GetClient();
  ResultSlot Execute(std::vector<Operation> operations, CallOptions options = {});
  Result AwaitResult(const ResultSlot& slot);
  absl::Status AwaitMap(ClientCore& client);
  // Returns the oldest request that no test step has taken yet.
  ReceivedRequest AwaitRequest(Duration timeout = 100ms);
  // Returns every request that arrives within `duration`, ordered by bucket.
  std::vector<ReceivedRequest> CollectRequests(Duration duration = 5ms);
  void SendReply(const ReceivedRequest& request, const Reply& reply);
  // Replies kOk with `result` for each of `result_count` operations.
  void SendResults(const ReceivedRequest& request, size_t result_count, ResultView result = {},
                   uint64_t read_stamp = 0);
  // Starts the next epoch of `bucket` in the map of every node.
  void MoveBucket(BucketId bucket, NodeId primary, NodeId backup, bool is_active = true);

  Simulation simulation_{1};
  SimNetwork network_{simulation_};
  ClusterMap map_;
  Credentials credentials_;
  std::deque<ReceivedRequest> requests_;
  std::vector<std::unique_ptr<FakeNode>> nodes_;
  SimProcess process_{network_, "client"};
  ClientCoreOptions options_{.seed_addresses = {"node0:1"}};
  std::unique_ptr<ClientCore> client_;
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_CLIENT_FAKE_CLUSTER_H_
