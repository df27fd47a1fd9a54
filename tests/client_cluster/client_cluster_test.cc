// The public Client on the real cluster in the directory $PAIRKV_CLUSTER_DIR. A secure cluster
// also needs $PAIRKV_TEST_PASSWORD and $PAIRKV_TEST_CA_FILE.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <future>
#include <thread>

#include "cluster/local_cluster.h"
#include "pairkv/client.h"

namespace pairkv {
namespace {

constexpr int kThreadCount = 4;

void RunThreads(const std::function<void(int)>& body) {
  std::vector<std::jthread> threads;
  for (int index = 0; index < kThreadCount; ++index) threads.emplace_back(body, index);
}

int64_t ParseBalance(const OperationResult& result) {
  return result.found ? std::stoll(result.value) : 0;
}

class ClientClusterTest : public testing::Test {
 protected:
  void SetUp() override {
    const char* directory = std::getenv("PAIRKV_CLUSTER_DIR");
    ASSERT_NE(directory, nullptr) << "PAIRKV_CLUSTER_DIR is not set";
    cluster_ = LocalCluster::Open(directory);
    ASSERT_TRUE(cluster_.ok()) << cluster_.status();
    options_.timeout = std::chrono::seconds(30);
    if (const char* password = std::getenv("PAIRKV_TEST_PASSWORD")) options_.password = password;
    if (const char* ca_file = std::getenv("PAIRKV_TEST_CA_FILE")) options_.tls_ca_file = ca_file;
    for (const ProcessRecord& node : cluster_->nodes()) {
      options_.seed_addresses.push_back(cluster_->manifest().FormatAddress(node.port));
    }
    std::string error;
    client_ = Client::Connect(options_, error);
    ASSERT_NE(client_, nullptr) << error;
  }

  int64_t ReadBalance(const std::string& key) {
    return ParseBalance(client_->Get(key).results.at(0));
  }

  absl::StatusOr<LocalCluster> cluster_;
  ClientOptions options_;
  std::unique_ptr<Client> client_;
};

TEST(ClientConnectTest, RejectsInvalidOptions) {
  std::string error;
  EXPECT_EQ(Client::Connect({}, error), nullptr);
  EXPECT_EQ(error, "seed_addresses is empty");
}

TEST(ClientConnectTest, RejectsDurationsThatOverflow) {
  for (const auto option : {&ClientOptions::timeout, &ClientOptions::token_retention,
                            &ClientOptions::max_queue_delay}) {
    ClientOptions options{.seed_addresses = {"no port"}};
    options.*option = std::chrono::milliseconds::max();
    std::string error;
    EXPECT_EQ(Client::Connect(options, error), nullptr);
    EXPECT_NE(error.find("must be between"), std::string::npos) << error;
  }
}

TEST_F(ClientClusterTest, UpdateSendsNoCommitAfterItsTimeout) {
  static constexpr std::chrono::milliseconds kTimeout(300);
  const auto write_late = [](const std::vector<OperationResult>&, Transaction& writes) {
    std::this_thread::sleep_for(kTimeout);
    writes.Set("late", "1");
  };
  EXPECT_EQ(client_->Update({"late"}, write_late, {.timeout = kTimeout}).outcome,
            Outcome::kUnavailable);
  EXPECT_EQ(ReadBalance("late"), 0);
}

TEST_F(ClientClusterTest, EachCheckPassesOrFailsByTheStoredValue) {
  const auto commit = [&](const Transaction& transaction) {
    return client_->Commit(transaction).outcome;
  };
  ASSERT_EQ(commit(Transaction().Set("checked", "5")), Outcome::kCommitted);
  EXPECT_EQ(commit(Transaction()
                       .CheckExists("checked")
                       .CheckAbsent("absent")
                       .CheckEqual("checked", "5")
                       .CheckMax("checked", 5)),
            Outcome::kCommitted);
  EXPECT_EQ(commit(Transaction().CheckExists("absent")), Outcome::kCheckFailed);
  EXPECT_EQ(commit(Transaction().CheckAbsent("checked")), Outcome::kCheckFailed);
  EXPECT_EQ(commit(Transaction().CheckEqual("checked", "6")), Outcome::kCheckFailed);
  EXPECT_EQ(commit(Transaction().CheckMax("checked", 4)), Outcome::kCheckFailed);
}

TEST_F(ClientClusterTest, HashOperationsSeeEarlierOnesOfTheirTransaction) {
  const Result result = client_->Commit(Transaction()
                                            .HashSet("hash", "field", "value")
                                            .Expire("hash", std::chrono::hours(1))
                                            .HashGet("hash", "field")
                                            .HashDelete("hash", "field")
                                            .HashGet("hash", "field"));
  ASSERT_EQ(result.outcome, Outcome::kCommitted);
  EXPECT_TRUE(result.results.at(1).found);
  EXPECT_EQ(result.results.at(2).value, "value");
  EXPECT_FALSE(result.results.at(4).found);
}

TEST_F(ClientClusterTest, ConnectNeedsPasswordAndTrustedCertificate) {
  const char* other_ca_file = std::getenv("PAIRKV_TEST_OTHER_CA_FILE");
  if (other_ca_file == nullptr) GTEST_SKIP() << "PAIRKV_TEST_OTHER_CA_FILE is not set";
  const auto get_connect_error = [&](std::string password, std::string ca_file) {
    ClientOptions options = options_;
    options.password = std::move(password);
    options.tls_ca_file = std::move(ca_file);
    options.timeout = std::chrono::seconds(2);
    std::string error;
    EXPECT_EQ(Client::Connect(options, error), nullptr);
    return error;
  };
  EXPECT_NE(get_connect_error("wrong", options_.tls_ca_file).find("password"), std::string::npos);
  EXPECT_NE(get_connect_error("", options_.tls_ca_file).find("password"), std::string::npos);
  EXPECT_NE(get_connect_error(options_.password, other_ca_file).find("certificate"),
            std::string::npos);
  EXPECT_NE(get_connect_error(options_.password, "/nonexistent.pem").find("nonexistent.pem"),
            std::string::npos);
  EXPECT_NE(get_connect_error(options_.password, ""), "");
}

TEST_F(ClientClusterTest, StoresStringsAndHashes) {
  const std::string key = "\xFFtbinary";
  ASSERT_TRUE(client_->Set(key, "value").is_committed());
  EXPECT_EQ(client_->Get(key).results.at(0).value, "value");
  const Result result = client_->TryCommit(
      Transaction().HashIncrement("bag", "gem", 3).HashCheckMin("bag", "gem", 3).HashGetAll("bag"));
  EXPECT_EQ(result.results.at(2).items, (std::vector<std::string>{"gem", "3"}));
  EXPECT_EQ(client_->Commit(Transaction().Increment(key, 1)).error, ErrorCode::kNotInteger);
}

TEST_F(ClientClusterTest, TokenAppliesOnceAcrossThreads) {
  Transaction grant;
  grant.Increment("grant:a", 5).Increment("grant:b", 7).SetToken("grant");
  RunThreads([&](int) { EXPECT_EQ(client_->Commit(grant).results.at(1).number, 7); });
  EXPECT_EQ(ReadBalance("grant:a"), 5);
  EXPECT_EQ(client_->Commit(grant.Delete("grant:a")).error, ErrorCode::kTokenReused);
}

TEST_F(ClientClusterTest, TokenKeepsFirstFailure) {
  Transaction purchase;
  purchase.CheckMin("buyer", 1).Increment("buyer", -1).SetToken("purchase");
  EXPECT_EQ(client_->Commit(purchase).outcome, Outcome::kCheckFailed);
  ASSERT_TRUE(client_->Set("buyer", "1").is_committed());
  EXPECT_EQ(client_->Commit(purchase).outcome, Outcome::kCheckFailed);
  EXPECT_EQ(ReadBalance("buyer"), 1);
}

TEST_F(ClientClusterTest, ScriptMovesFundsOnceOrNotAtAll) {
  constexpr std::string_view kPayment = R"(
    local balance = redis.call('DECRBY', KEYS[1], ARGV[1])
    if balance < 0 then return redis.error_reply('NOFUNDS for ' .. ARGV[1]) end
    return {balance, redis.call('INCRBY', KEYS[2], ARGV[1]), {'paid', false}})";
  using enum ScriptReply::Type;
  const ScriptReply expected{
      .type = kArray,
      .elements = {{kInteger, 20},
                   {kInteger, 30},
                   {.type = kArray, .elements = {{kString, 0, "paid"}, {}}}}};
  ASSERT_TRUE(client_->Set("payer", "50").is_committed());
  Transaction payment;
  payment.RunScript(kPayment, {"payer", "payee"}, {"30"}).GenerateToken();
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(ParseScriptReply(client_->Commit(payment)), expected);
  }
  const Result refusal = client_->Commit(payment.GenerateToken());
  EXPECT_EQ(refusal.error, ErrorCode::kScriptFailed);
  EXPECT_EQ(ParseScriptReply(refusal), (ScriptReply{kError, 0, "NOFUNDS for 30"}));
  EXPECT_EQ(ReadBalance("payer"), 20);
  EXPECT_EQ(ReadBalance("payee"), 30);
}

TEST_F(ClientClusterTest, GeneratedTokenHasAnIssueTimeAndAResult) {
  Transaction refund;
  refund.Increment("refund", 5).GenerateToken(std::chrono::hours(24));
  EXPECT_GT(refund.token_options().issue_time_ms, 0);
  EXPECT_NE(refund.token(), Transaction().GenerateToken().token());
  EXPECT_EQ(client_->GetTokenResult(refund.token()).error, ErrorCode::kTokenNotFound);
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(client_->Commit(refund).results.at(0).number, 5);
  EXPECT_TRUE(client_->GetTokenResult(refund.token(), refund.token_options()).is_committed());
  EXPECT_EQ(client_->GetTokenResult("").error, ErrorCode::kInvalidOperation);

  const auto write = [](const std::vector<OperationResult>& /*values*/, Transaction& writes) {
    writes.Set("refund", "0");
  };
  const UpdateOptions options{.token = "future", .token_options = {.issue_time_ms = INT64_MAX}};
  EXPECT_EQ(client_->Update({"refund"}, write, options).error, ErrorCode::kIssueTimeInFuture);
  EXPECT_EQ(ReadBalance("refund"), 5);
}

TEST_F(ClientClusterTest, UpdateLosesNoChange) {
  constexpr int kUpdateCount = 25;
  const auto move_coin = [](const std::vector<OperationResult>& values, Transaction& writes) {
    writes.Set("from", std::to_string(ParseBalance(values[0]) - 1));
    writes.Set("to", std::to_string(ParseBalance(values[1]) + 1));
  };
  RunThreads([&](int) {
    for (int index = 0; index < kUpdateCount; ++index) {
      EXPECT_TRUE(client_->Update({"from", "to"}, move_coin).is_committed());
    }
  });
  EXPECT_EQ(ReadBalance("from"), -kThreadCount * kUpdateCount);
  EXPECT_EQ(ReadBalance("to"), kThreadCount * kUpdateCount);
}

TEST_F(ClientClusterTest, AsynchronousUpdatesApplyOnceForEachToken) {
  constexpr int kTokenCount = 200;
  const auto append_mark = [](const std::vector<OperationResult>& values, Transaction& changes) {
    changes.Set("marks", values[0].value + "+");
  };
  const auto make_options = [](int index) {
    return UpdateOptions{fmt::format("mark:{}", index), std::chrono::seconds(20)};
  };
  std::vector<std::promise<Result>> results(kTokenCount);
  for (int index = 0; index < kTokenCount; ++index) {
    client_->UpdateAsync(
        {"marks"}, append_mark,
        [&, index](Result result) { results[index].set_value(std::move(result)); },
        make_options(index));
  }
  for (int index = 0; index < kTokenCount; ++index) {
    const uint64_t version = results[index].get_future().get().results.at(0).version;
    EXPECT_EQ(client_->Update({"marks"}, append_mark, make_options(index)).results.at(0).version,
              version);
  }
  EXPECT_EQ(client_->Get("marks").results.at(0).value, std::string(kTokenCount, '+'));
}

TEST_F(ClientClusterTest, UpdateRejectsATimeoutOutOfRange) {
  const auto add_nothing = [](const std::vector<OperationResult>&, Transaction&) {};
  EXPECT_EQ(
      client_->Update({"key"}, add_nothing, {.timeout = std::chrono::milliseconds::max()}).error,
      ErrorCode::kInvalidOperation);
  std::promise<ErrorCode> error;
  client_->UpdateAsync({"key"}, add_nothing,
                       [&](const Result& result) { error.set_value(result.error); },
                       {.timeout = std::chrono::milliseconds(-1)});
  EXPECT_EQ(error.get_future().get(), ErrorCode::kInvalidOperation);
}

TEST_F(ClientClusterTest, UpdateReportsTheCommittedVersionForACheckOfItsFunction) {
  const uint64_t version = client_->Set("guarded", "1").results.at(0).version;
  const Result result = client_->Update({}, [&](const auto&, Transaction& changes) {
    changes.CheckVersion("guarded", version + 1).Set("guarded", "2");
  });
  EXPECT_EQ(result.outcome, Outcome::kCheckFailed);
  EXPECT_EQ(result.current.version, version);
}

TEST_F(ClientClusterTest, DestructorWaitsForCallbacks) {
  constexpr int kCallCount = 2000;
  int committed_count = 0;
  RunThreads([&](int thread_index) {
    for (int index = 0; index < kCallCount; ++index) {
      client_->CommitAsync(Transaction().Set(fmt::format("async:{}:{}", thread_index, index), "x"),
                           [&](const Result& result) { committed_count += result.is_committed(); });
    }
  });
  client_.reset();
  EXPECT_EQ(committed_count, kThreadCount * kCallCount);
}

TEST_F(ClientClusterTest, BlockingCallInCallbackFailsInsteadOfDeadlocking) {
  std::promise<ErrorCode> error;
  client_->CommitAsync({}, [&](const Result&) { error.set_value(client_->Get("key").error); });
  EXPECT_EQ(error.get_future().get(), ErrorCode::kInvalidOperation);
  client_.reset();
}

TEST_F(ClientClusterTest, TradesApplyOnceAndAtomicallyThroughFailover) {
  constexpr int kTradeCount = 200;
  constexpr int kWalletCount = 16;
  const auto get_wallet = [](int index) { return fmt::format("wallet:{}", index % kWalletCount); };
  Transaction read_all;
  for (int index = 0; index < kWalletCount; ++index) read_all.Get(get_wallet(index));
  RunThreads([&](int thread_index) {
    for (int index = 0; index < kTradeCount; ++index) {
      if (thread_index == 0 && index == kTradeCount / 4) {
        EXPECT_TRUE(cluster_->Stop(ProcessKind::kNode, 0, SIGKILL).ok());
      }
      Transaction trade;
      trade.Increment(get_wallet(index), -1).Increment(get_wallet(index + thread_index + 1), 1);
      EXPECT_EQ(GetOutcomeName(client_->Commit(trade.Increment("trades", 1)).outcome), "committed");
      if (index % 20 != 0) continue;
      const Result snapshot = client_->Commit(read_all);
      EXPECT_TRUE(snapshot.is_committed());
      int64_t sum = 0;
      for (const OperationResult& wallet : snapshot.results) sum += ParseBalance(wallet);
      EXPECT_EQ(sum, 0);
    }
  });
  EXPECT_EQ(ReadBalance("trades"), kThreadCount * kTradeCount);
}

}  // namespace
}  // namespace pairkv
