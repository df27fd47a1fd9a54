// Runs against a real etcd on loopback.
#include "runtime/etcd_store.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <httplib.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "tests/unit/runtime/loop_fixture.h"
#include "tests/unit/runtime/test_certificate.h"

namespace pairkv {
namespace {

using Items = std::vector<ConfigStore::Item>;

// Forwards to etcd, with the reply limit of the gateway of etcd 3.4.16.
class GatewayProxy {
 public:
  GatewayProxy(const std::string& etcd_url, const std::function<void()>& on_request) {
    server_.set_keep_alive_timeout(1);
    server_.Post(".*", [=](const httplib::Request& request, httplib::Response& response) {
      on_request();
      const auto result =
          httplib::Client(etcd_url).Post(request.path, request.body, "application/json");
      constexpr size_t kMaxBase64Bytes = (size_t{4} << 20U) * 4 / 3;
      response.status = result && result->body.size() <= kMaxBase64Bytes ? result->status : 429;
      if (response.status != 429) response.body = result->body;
    });
    address_ = "127.0.0.1:" + std::to_string(server_.bind_to_any_port("127.0.0.1"));
    thread_ = std::jthread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
  }
  ~GatewayProxy() { server_.stop(); }

  const std::string& address() const { return address_; }

 private:
  httplib::Server server_;
  std::string address_;
  std::jthread thread_;
};

class EtcdStoreTest : public LoopFixture {
 protected:
  ~EtcdStoreTest() override {
    if (pid_ == 0) return;
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }

  // Starts etcd, and waits until a store with `options_` can read from it.
  void StartEtcd(const std::string& scheme = "http://", std::vector<std::string> arguments = {}) {
    const std::string client_url = scheme + "127.0.0.1:" + ReservePort();
    const std::string peer_url = "http://127.0.0.1:" + ReservePort();
    arguments.insert(
        arguments.begin(),
        {"etcd", "--data-dir=" + directory_ + "/etcd", "--listen-client-urls=" + client_url,
         "--advertise-client-urls=" + client_url, "--listen-peer-urls=" + peer_url,
         "--initial-advertise-peer-urls=" + peer_url, "--initial-cluster=default=" + peer_url,
         "--heartbeat-interval=20", "--election-timeout=100"});
    std::vector<char*> argv;
    for (std::string& argument : arguments) argv.push_back(argument.data());
    argv.push_back(nullptr);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    // After a crash of the test, CTest would wait for etcd to close an inherited pipe.
    posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
    posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
    const int error = posix_spawnp(&pid_, "etcd", &actions, nullptr, argv.data(), environ);
    posix_spawn_file_actions_destroy(&actions);
    ASSERT_EQ(error, 0) << "install etcd-server";
    options_.endpoints = {client_url};
    OpenStore();
    ASSERT_TRUE(RunUntil([this] { return Read("a", "z").ok(); })) << Read("a", "z").status();
  }

  void OpenStore() { store_ = CreateEtcdStore(*loop_, options_).value(); }

  absl::StatusOr<Items> Read(const std::string& begin, const std::string& end) {
    std::optional<absl::StatusOr<Items>> result;
    store_->ReadRange({begin, end}, [&](auto items) { result = std::move(items); });
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result.value();
  }

  absl::StatusOr<bool> Swap(ConfigStore::Swap swap) {
    std::optional<absl::StatusOr<bool>> result;
    store_->CompareAndSwap(std::move(swap), [&](auto is_applied) { result = is_applied; });
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result.value();
  }

  pid_t pid_ = 0;
  EtcdOptions options_{.request_timeout = std::chrono::seconds(20)};
  std::unique_ptr<ConfigStore> store_;
};

TEST_F(EtcdStoreTest, SwapAppliesOnlyIfGuardHolds) {
  ASSERT_NO_FATAL_FAILURE(StartEtcd());
  const std::string binary("\0\xff\"", 3);
  EXPECT_FALSE(Swap({"head", "1", {{"head", "2"}}}).value());
  EXPECT_TRUE(Swap({"head", "", {{"head", binary}, {"a", "1"}, {"b", ""}}}).value());
  EXPECT_FALSE(Swap({"head", "", {{"c", "3"}}}).value());
  EXPECT_TRUE(Swap({"head", binary, {{"d", "4"}}, {{"a", "b"}}}).value());
  using testing::FieldsAre;
  EXPECT_THAT(Read("a", "z").value(), testing::ElementsAre(FieldsAre("b", ""), FieldsAre("d", "4"),
                                                           FieldsAre("head", binary)));
  options_.key_prefix = "/other/";
  OpenStore();
  EXPECT_TRUE(Read("a", "z").value().empty());
}

TEST_F(EtcdStoreTest, ReadsManyLargestSwapsAcrossCompactions) {
  options_.swaps_per_compaction = 2;
  ASSERT_NO_FATAL_FAILURE(StartEtcd());
  const std::string value(size_t{1} << 20U, 'x');
  for (char key = 'a'; key < 'i'; ++key) EXPECT_TRUE(Swap({"head", "", {{{key}, value}}}).value());
  const Items items = Read("a", "z").value();
  ASSERT_EQ(items.size(), 8);
  EXPECT_TRUE(items[7].value == value);
}

TEST_F(EtcdStoreTest, ReadsOneSnapshotInPagesThatAnOldGatewayAccepts) {
  ASSERT_NO_FATAL_FAILURE(StartEtcd());
  const std::string value(size_t{1} << 20U, 'x');
  for (char key = 'a'; key < 'i'; ++key) ASSERT_TRUE(Swap({"none", "", {{{key}, value}}}).value());
  const std::string etcd_url = options_.endpoints[0];
  int request_count = 0;
  const GatewayProxy proxy(etcd_url, [&] {
    if (++request_count != 2) return;
    // The key is "/pairkv/h".
    EXPECT_TRUE(httplib::Client(etcd_url).Post("/v3/kv/deleterange", R"({"key":"L3BhaXJrdi9o"})",
                                               "application/json"));
  });
  options_.endpoints = {proxy.address()};
  OpenStore();
  EXPECT_EQ(Read("a", "z").value().size(), 8);
  EXPECT_EQ(Read("a", "z").value().size(), 7);
  store_.reset();
}

TEST_F(EtcdStoreTest, TimeoutGrowsUntilASlowEtcdAnswers) {
  ASSERT_NO_FATAL_FAILURE(StartEtcd());
  const GatewayProxy proxy(options_.endpoints[0],
                           [] { std::this_thread::sleep_for(std::chrono::milliseconds(300)); });
  options_.endpoints = {proxy.address()};
  options_.request_timeout = std::chrono::milliseconds(200);
  OpenStore();
  EXPECT_THAT(Read("a", "z").status().ToString(),
              testing::HasSubstr("no reply came within 200 ms"));
  EXPECT_TRUE(RunUntil([this] { return Read("a", "z").ok(); }));
  store_.reset();
}

TEST_F(EtcdStoreTest, ErrorNamesTheQuotaAlarm) {
  ASSERT_NO_FATAL_FAILURE(StartEtcd("http://", {"--quota-backend-bytes=500000"}));
  const absl::Status status = Swap({"none", "", {{"a", std::string(600'000, 'x')}}}).status();
  EXPECT_THAT(status.ToString(), testing::HasSubstr("database space exceeded"));
}

TEST_F(EtcdStoreTest, SkipsDeadEndpointAndTimesOutOnPausedOne) {
  ASSERT_NO_FATAL_FAILURE(StartEtcd());
  options_.endpoints.insert(options_.endpoints.begin(), "127.0.0.1:" + ReservePort());
  OpenStore();
  EXPECT_TRUE(Swap({"head", "", {{"head", "1"}}}).value());
  options_.request_timeout = std::chrono::milliseconds(200);
  OpenStore();
  kill(pid_, SIGSTOP);
  waitpid(pid_, nullptr, WUNTRACED);
  EXPECT_TRUE(absl::IsUnavailable(Read("a", "z").status()));
  kill(pid_, SIGCONT);
  EXPECT_TRUE(RunUntil([this] { return Read("a", "z").ok(); }));
}

TEST_F(EtcdStoreTest, VerifiesCertificatesInBothDirections) {
  const std::string path = directory_ + "/etcd.pem";
  options_.tls = WriteCertificate(path, "IP:127.0.0.1");
  // etcd refuses a CA file that also holds a key.
  const std::string ca_path = directory_ + "/ca.pem";
  std::string pem;
  std::getline(std::ifstream(path), pem, '\0');
  std::ofstream(ca_path) << pem.substr(0, pem.find("-----BEGIN PRIVATE"));
  ASSERT_NO_FATAL_FAILURE(
      StartEtcd("https://", {"--cert-file=" + path, "--key-file=" + path,
                             "--trusted-ca-file=" + ca_path, "--client-cert-auth"}));
  EXPECT_TRUE(Swap({"head", "", {{"head", "1"}}}).value());
  options_.tls.ca_file = WriteCertificate(directory_ + "/other.pem", "IP:127.0.0.1").ca_file;
  OpenStore();
  EXPECT_FALSE(Read("a", "z").ok());
  options_.tls = {.ca_file = path};
  OpenStore();
  EXPECT_FALSE(Read("a", "z").ok());
}

TEST_F(EtcdStoreTest, RejectsMalformedEndpoints) {
  EXPECT_FALSE(CreateEtcdStore(*loop_, {}).ok());
  for (const char* endpoint : {"127.0.0.1", ":1", "127.0.0.1:70000", "http://127.0.0.1:x"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(CreateEtcdStore(*loop_, {{endpoint}}).status()));
  }
}

}  // namespace
}  // namespace pairkv
