// A real event loop, and a Connection handler that records its calls.
#ifndef PAIRKV_TESTS_UNIT_RUNTIME_LOOP_FIXTURE_H_
#define PAIRKV_TESTS_UNIT_RUNTIME_LOOP_FIXTURE_H_

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/file_descriptor.h"

namespace pairkv {

struct RecordingPeer : Connection::Handler {
  void Attach(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->SetHandler(this);
  }
  void Send(std::string_view bytes) const { connection->GetOutput().Append(bytes); }

  size_t OnData(std::string_view input) override {
    const size_t consumed_bytes = on_data ? on_data(input) : input.size();
    received += input.substr(0, consumed_bytes);
    return consumed_bytes;
  }
  void OnClosed(const absl::Status& reason) override {
    EXPECT_FALSE(close_reason.has_value());
    close_reason = reason;
  }
  void OnDrained() override { ++drain_count; }

  std::unique_ptr<Connection> connection;
  std::function<size_t(std::string_view)> on_data;
  std::string received;
  std::optional<absl::Status> close_reason;
  int drain_count = 0;
};

class LoopFixture : public testing::Test {
 protected:
  LoopFixture() { PAIRKV_CHECK(mkdtemp(directory_.data()) != nullptr, "errno={}", errno); }
  ~LoopFixture() override { std::filesystem::remove_all(directory_); }

  // The port stays bound without listening, so the kernel gives it to no concurrent test. It
  // refuses connections until a listener with SO_REUSEADDR binds it too.
  std::string ReservePort() {
    const FileDescriptor& probe = reserved_ports_.emplace_back(
        socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof(address);
    EXPECT_EQ(bind(probe.get(), reinterpret_cast<sockaddr*>(&address), length), 0);
    const int is_enabled = 1;
    setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    getsockname(probe.get(), reinterpret_cast<sockaddr*>(&address), &length);
    const FileDescriptor udp_probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const bool is_free_for_udp =
        bind(udp_probe.get(), reinterpret_cast<sockaddr*>(&address), length) == 0;
    return is_free_for_udp ? std::to_string(ntohs(address.sin_port)) : ReservePort();
  }

  void RunFor(Duration duration) {
    loop_->Schedule(duration, [this] { loop_->Stop(); });
    loop_->Run();
  }

  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition) {
    const Time deadline = loop_->GetTime() + std::chrono::seconds(30);
    while (!condition() && loop_->GetTime() < deadline) RunFor(Duration(200));
    return condition();
  }

  std::vector<FileDescriptor> reserved_ports_;
  std::string directory_ = testing::TempDir() + "pairkv-runtime-XXXXXX";
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create().value();
};

}  // namespace pairkv

#endif  // PAIRKV_TESTS_UNIT_RUNTIME_LOOP_FIXTURE_H_
