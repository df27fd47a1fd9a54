// A RespServer on the simulated network, over a ClientCore whose calls the test completes.
#ifndef PAIRKV_TESTS_UNIT_RESP_SERVER_FIXTURE_H_
#define PAIRKV_TESTS_UNIT_RESP_SERVER_FIXTURE_H_

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "resp/resp_server.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv::resp {

class MockClientCore final : public ClientCore {
 public:
  struct Call {
    std::vector<Operation> operations;
    CallOptions options;
    ResultCallback done;
  };
  struct Query {
    BucketId bucket = 0;
    std::string body;
    BodyCallback done;
  };
  static constexpr uint32_t kBucketCount = 1024;

  explicit MockClientCore(Runtime& runtime) : runtime_(runtime) {
    MapDelta delta{.cluster_id = 1, .bucket_count = kBucketCount, .version = 1};
    for (BucketId bucket = 0; bucket < kBucketCount; ++bucket) {
      delta.routes.push_back({.bucket = bucket,
                              .version = 1,
                              .epoch = 1,
                              .is_active = true,
                              .primary = {0, 1},
                              .backup = {1, 1}});
      key_count.uncounted_buckets.push_back(bucket);
    }
    EXPECT_TRUE(map_.Apply(delta).has_value());
  }

  void Execute(std::vector<Operation> operations, CallOptions options,
               ResultCallback done) override {
    calls.push_back({std::move(operations), std::move(options), std::move(done)});
  }
  void QueryBucket(RequestKind /*kind*/, BucketId bucket, std::string body,
                   BodyCallback done) override {
    queries.push_back({bucket, std::move(body), std::move(done)});
  }
  void CountKeys(uint64_t max_bucket_key_count, KeyCountCallback done) override {
    key_count_limits.push_back(max_bucket_key_count);
    runtime_.Defer([this, done = std::move(done)]() mutable { done(key_count); });
  }
  void CountKeysAtomically(Duration /*timeout*/, TotalCallback done) override {
    runtime_.Defer([this, done = std::move(done)]() mutable { done(atomic_count); });
  }
  void WaitForMap(absl::AnyInvocable<void(absl::Status)> done) override {
    runtime_.Defer([done = std::move(done)]() mutable { done(absl::OkStatus()); });
  }
  const ClusterMap& GetMap() const override { return map_; }
  uint8_t GetKeyWriteRate(std::string_view key) const override {
    return key.starts_with('H') ? 5 : 0;
  }
  bool IsKeySuspect(std::string_view key) const override { return key.starts_with("lost"); }

  std::deque<Call> calls;
  std::deque<Query> queries;
  KeyCount key_count;  // The result of CountKeys; at first that of a failure.
  absl::StatusOr<uint64_t> atomic_count = 0;
  std::vector<uint64_t> key_count_limits;

 private:
  Runtime& runtime_;
  ClusterMap map_;
};

struct TestConnection final : Connection::Handler {
  size_t OnData(std::string_view input) override {
    received += input;
    return input.size();
  }
  void OnClosed(const absl::Status& /*reason*/) override { is_closed = true; }

  std::unique_ptr<Connection> connection;
  std::string received;
  bool is_closed = false;
};

class ServerTest : public testing::Test {
 protected:
  void SetUp() override { StartServer({}); }

  // Most tests write without tokens.
  void StartServer(RespOptions options) {
    options.requires_tokens = false;
    StartServerWithTokens(std::move(options));
  }

  void StartServerWithTokens(RespOptions options = {}) {
    server_.reset();
    options.listen_address = "server:1";
    options.tuning.initial_value_bytes = initial_value_bytes_;
    server_ = *RespServer::Start(server_process_, core_, std::move(options));
    client_ = Connect();
  }

  std::unique_ptr<TestConnection> Connect() {
    auto client = std::make_unique<TestConnection>();
    client->connection = client_process_.Connect("server:1");
    client->connection->SetHandler(client.get());
    RunUntilIdle();
    return client;
  }

  void RunUntilIdle() { simulation_.RunFor(std::chrono::milliseconds(20)); }

  // Each of these returns the bytes that the client has received since the previous one.
  std::string Receive() {
    RunUntilIdle();
    return std::exchange(client_->received, "");
  }
  std::string Send(std::string_view bytes) {
    client_->connection->GetOutput().Append(bytes);
    return Receive();
  }
  std::string CompleteCall(Result result, size_t call_index = 0) {
    MockClientCore::Call call = std::move(core_.calls.at(call_index));
    core_.calls.erase(core_.calls.begin() + static_cast<ptrdiff_t>(call_index));
    if (result.outcome == Outcome::kCommitted && result.results.empty()) {
      result.results.resize(call.operations.size(), {.number = 1});
    }
    server_process_.Schedule({}, [&] { call.done(std::move(result)); });
    return Receive();
  }
  std::string CommitCall(std::vector<OperationResult> results = {}, size_t call_index = 0) {
    return CompleteCall({.outcome = Outcome::kCommitted, .results = std::move(results)},
                        call_index);
  }

  // Returns what follows the replies to MULTI and its `queued_count` commands.
  static std::string SkipBlockReplies(const std::string& replies, size_t queued_count) {
    std::string prefix = "+OK\r\n";
    for (; queued_count > 0; --queued_count) prefix += "+QUEUED\r\n";
    EXPECT_THAT(replies, testing::StartsWith(prefix));
    return replies.substr(prefix.size());
  }

  // Returns the keys of the unfinished calls, such as "a b|c" for two calls.
  std::string DescribeCalls() const {
    std::string text;
    for (const MockClientCore::Call& call : core_.calls) {
      for (const Operation& operation : call.operations) text += operation.key + " ";
      text.back() = '|';
    }
    return text.substr(0, text.size() - 1);
  }

  size_t initial_value_bytes_ = 1;  // So that the first reads of a connection are merged too.
  Simulation simulation_{1};
  SimNetwork network_{simulation_};
  SimProcess server_process_{network_, "server"};
  SimProcess client_process_{network_, "client"};
  MockClientCore core_{server_process_};
  std::unique_ptr<RespServer> server_;
  std::unique_ptr<TestConnection> client_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_TESTS_UNIT_RESP_SERVER_FIXTURE_H_
