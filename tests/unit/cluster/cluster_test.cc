#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <set>

#include "cluster/files.h"
#include "cluster/layout.h"
#include "cluster/process.h"

namespace pairkv {
namespace {

using ::testing::HasSubstr;

std::string GetMessage(const absl::Status& status) { return std::string(status.message()); }

class ClusterTest : public ::testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = ::testing::TempDir() + "pairkv-cluster-XXXXXX";
    ASSERT_NE(mkdtemp(pattern.data()), nullptr);
    directory_ = pattern;
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::string CreateFile(const std::string& name, std::string_view text) {
    EXPECT_TRUE(WriteTextFile(directory_ / name, text).ok());
    return directory_ / name;
  }

  absl::Status WritePlan(std::string_view hosts_text, const LayoutOptions& options) {
    auto hosts = ReadHostsFile(CreateFile("hosts", hosts_text));
    if (!hosts.ok()) return hosts.status();
    for (HostSpec& host : *hosts) host.directory = directory_ / host.name;
    return WriteLayout(*hosts, options);
  }

  std::filesystem::path directory_;
};

TEST_F(ClusterTest, DoesNotSignalAReusedPid) {
  const auto process = SpawnProcess({"sleep", "600"}, directory_, directory_ / "log");
  ASSERT_TRUE(process.ok());
  const ProcessIdentity earlier_process{.pid = process->pid, .start_id = "another start"};
  EXPECT_TRUE(absl::IsNotFound(SignalProcess(earlier_process, SIGKILL)));
  EXPECT_TRUE(StopProcesses({earlier_process}, SIGKILL).ok());
  EXPECT_TRUE(IsProcessRunning(*process));
  EXPECT_TRUE(StopProcesses({*process}, SIGKILL).ok());
}

TEST_F(ClusterTest, StopsAPausedProcess) {
  const auto process = SpawnProcess({"sleep", "600"}, directory_, directory_ / "log");
  ASSERT_TRUE(process.ok());
  EXPECT_TRUE(SignalProcess(*process, SIGSTOP).ok());
  EXPECT_TRUE(IsProcessRunning(*process));
  EXPECT_TRUE(StopProcesses({*process}, SIGTERM).ok());
  EXPECT_FALSE(IsProcessRunning(*process));
}

TEST_F(ClusterTest, NamesAMissingProgram) {
  const auto process = SpawnProcess({"/nonexistent/etcd"}, directory_, directory_ / "log");
  EXPECT_THAT(GetMessage(process.status()), HasSubstr("cannot start /nonexistent/etcd"));
}

TEST_F(ClusterTest, ReadsAHostsFileSavedOnWindows) {
  const auto hosts = ReadHostsFile(
      CreateFile("hosts", "\xEF\xBB\xBF# racks\r\na\t2 rack-1 # first\r\n\r\n b \r\n"));
  ASSERT_TRUE(hosts.ok()) << hosts.status();
  ASSERT_EQ(hosts->size(), 2);
  EXPECT_EQ(std::tie((*hosts)[0].name, (*hosts)[0].node_count, (*hosts)[0].label),
            std::tuple("a", 2, "rack-1"));
  EXPECT_EQ(std::tie((*hosts)[1].name, (*hosts)[1].node_count, (*hosts)[1].label),
            std::tuple("b", 1, "b"));
}

TEST_F(ClusterTest, RefusesBadHostsFiles) {
  const LayoutOptions options{.security = {.allow_insecure = true}};
  for (const auto& [text, expected] : {std::pair{"a\n../b\n", "hosts:2: expected"},
                                       {"a\nb -1\n", "hosts:2: expected"},
                                       {"a\nA\n", "listed twice"},
                                       {"a 5\nb 0\n", "2 host labels"},
                                       {"a 1 rack\nb 1 rack\n", "2 host labels"},
                                       {"", "2 host labels"},
                                       {"a\nb 30000\n", "no room"}}) {
    EXPECT_THAT(GetMessage(WritePlan(text, options)), HasSubstr(expected)) << text;
  }
  EXPECT_THAT(GetMessage(WritePlan("a\nb\n", {})), HasSubstr("not on loopback"));
}

TEST_F(ClusterTest, PlanHasUniqueIdsAndPorts) {
  ASSERT_TRUE(WritePlan("a 3\nb 0\nc 1\nd 2\n", {.security = {.allow_insecure = true}}).ok());
  std::multiset<NodeId> node_ids;
  for (const std::string host : {"a", "b", "c", "d"}) {
    const auto manifest = LoadManifest(directory_ / host);
    ASSERT_TRUE(manifest.ok());
    EXPECT_EQ(manifest->etcd_members.size(), host == "d" ? 0 : 1);
    EXPECT_EQ(manifest->controllers.size(), host == "d" ? 0 : 1);
    std::set<uint16_t> ports;
    for (const ProcessRecord& node : manifest->nodes) {
      node_ids.insert(node.id);
      ports.insert({node.port, node.resp_port, node.http_port});
      EXPECT_THAT(*ReadTextFile(directory_ / host / (node.GetName() + ".conf")),
                  HasSubstr("host-label = " + host + "\n"));
    }
    EXPECT_EQ(ports.size(), kPortsPerNode * manifest->nodes.size());
  }
  EXPECT_THAT(node_ids, ::testing::ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_TRUE(absl::IsAlreadyExists(WritePlan("a\nb\n", {.security = {.allow_insecure = true}})));
}

TEST_F(ClusterTest, ListeningBeyondLoopbackNeedsPasswordsAndTls) {
  EXPECT_TRUE(LoadCredentials({}, {"127.0.0.2:1", "localhost:1", "[::1]:1", ""}).ok());
  for (const std::string address : {"0.0.0.0:1", "[::]:1", ":1", "127.0.0.1.example.com:1"}) {
    EXPECT_TRUE(absl::IsFailedPrecondition(LoadCredentials({}, {address}).status())) << address;
    EXPECT_TRUE(LoadCredentials({.allow_insecure = true}, {address}).ok());
  }
  SecurityOptions options{CreateFile("1", "\xEF\xBB\xBFone\r\n"), CreateFile("2", "two"),
                          CreateFile("3", "three\n")};
  EXPECT_TRUE(absl::IsFailedPrecondition(LoadCredentials(options, {"0.0.0.0:1"}).status()));
  options.tls = {"ca.pem", "server.pem", "server.key"};
  const auto credentials = LoadCredentials(options, {"0.0.0.0:1"});
  ASSERT_TRUE(credentials.ok());
  EXPECT_EQ(credentials->Authenticate("one"), Role::kApplication);

  for (const std::string& file : {CreateFile("4", "\n"), CreateFile("5", "one"), std::string()}) {
    options.cluster_password_file = file;
    EXPECT_TRUE(absl::IsInvalidArgument(LoadCredentials(options, {}).status())) << file;
  }
}

}  // namespace
}  // namespace pairkv
