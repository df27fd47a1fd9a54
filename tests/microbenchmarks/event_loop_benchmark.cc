// Measures the CPU time that an echo server spends per 64-byte request on each event loop.
// Usage: event_loop_benchmark PORT CONNECTION_COUNT epoll|io_uring|asio [POLL_INTERVAL_US]
#include <fmt/core.h>

#include <asio.hpp>
#include <atomic>
#include <ctime>
#include <list>
#include <thread>

#include "runtime/event_loop.h"

namespace pairkv {
namespace {

constexpr size_t kRequestBytes = 64;
constexpr size_t kClientThreadCount = 2;
constexpr Duration kWarmUp = std::chrono::milliseconds(300);
constexpr Duration kMeasurement = std::chrono::seconds(1);

// Both ends echo, so each connection always has one request in flight.
class Echo : public Connection::Handler {
 public:
  Echo(std::unique_ptr<Connection> connection, std::atomic<size_t>* byte_count)
      : connection_(std::move(connection)), byte_count_(byte_count) {
    connection_->SetHandler(this);
    if (byte_count_ != nullptr) connection_->GetOutput().Append(std::string(kRequestBytes, 'x'));
  }
  size_t OnData(std::string_view input) override {
    if (byte_count_ != nullptr) *byte_count_ += input.size();
    connection_->GetOutput().Append(input);
    return input.size();
  }
  void OnClosed(const absl::Status& /*reason*/) override {}

 private:
  std::unique_ptr<Connection> connection_;
  std::atomic<size_t>* byte_count_;
};

// Runs clients against `address` while this thread calls `serve` for the given duration.
void MeasureServer(const std::string& address, size_t connection_count,
                   const std::function<void(Duration)>& serve) {
  std::atomic<size_t> byte_count = 0;
  std::vector<std::unique_ptr<EventLoop>> loops;
  std::list<Echo> clients;
  for (size_t index = 0; index < connection_count; ++index) {
    if (index < kClientThreadCount) loops.push_back(EventLoop::Create().value());
    clients.emplace_back(loops[index % kClientThreadCount]->Connect(address), &byte_count);
  }
  std::vector<std::jthread> threads;
  threads.reserve(loops.size());
  for (const auto& loop : loops) threads.emplace_back(&EventLoop::Run, loop.get());
  const auto read_cpu_us = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e6 * static_cast<double>(time.tv_sec) + 1e-3 * static_cast<double>(time.tv_nsec);
  };
  serve(kWarmUp);
  byte_count = 0;
  const double start_cpu_us = read_cpu_us();
  serve(kMeasurement);
  const double request_count = static_cast<double>(byte_count) / kRequestBytes;
  fmt::print("{:.0f} requests/s, {:.2f} server CPU us/request\n", request_count,
             (read_cpu_us() - start_cpu_us) / request_count);
  for (const auto& loop : loops) loop->Stop();
}

struct AsioEcho {
  void Read() {
    socket.async_read_some(asio::buffer(buffer), [this](asio::error_code error, size_t byte_count) {
      if (!error) asio::write(socket, asio::buffer(buffer, byte_count), error);
      if (!error) Read();
    });
  }
  asio::ip::tcp::socket socket;
  std::array<char, 4096> buffer;
};

void MeasureAsio(const std::string& address, uint16_t port, size_t connection_count) {
  asio::io_context context(1);
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), port});
  std::list<AsioEcho> servers;
  MeasureServer(address, connection_count, [&](Duration duration) {
    while (servers.size() < connection_count) {
      servers.push_back({acceptor.accept()});
      servers.back().socket.set_option(asio::ip::tcp::no_delay(true));
      servers.back().Read();
    }
    context.run_for(duration);
  });
}

void MeasureEventLoop(const std::string& address, const EventLoopOptions& options,
                      size_t connection_count) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create(options).value();
  std::list<Echo> servers;
  const auto accept = [&](auto connection) {
    servers.emplace_back(std::move(connection), nullptr);
  };
  const std::unique_ptr<Listener> listener = loop->Listen(address, accept).value();
  MeasureServer(address, connection_count, [&](Duration duration) {
    loop->Schedule(duration, [&] { loop->Stop(); });
    loop->Run();
  });
}

}  // namespace
}  // namespace pairkv

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() < 3) {
    fmt::print(stderr, "usage: PORT CONNECTION_COUNT epoll|io_uring|asio [POLL_INTERVAL_US]\n");
    return 2;
  }
  const std::string address = "127.0.0.1:" + arguments[0];
  const size_t connection_count = std::stoul(arguments[1]);
  if (arguments[2] == "asio") {
    pairkv::MeasureAsio(address, static_cast<uint16_t>(std::stoul(arguments[0])), connection_count);
    return 0;
  }
  const pairkv::Duration poll_interval(arguments.size() > 3 ? std::stol(arguments[3]) : 0);
  pairkv::MeasureEventLoop(
      address,
      {.use_io_uring_for_network = arguments[2] == "io_uring", .poll_interval = poll_interval},
      connection_count);
}
