// Measures the CPU time that an echo server spends per 64-byte request on each event loop.
// Arguments: PORT CONNECTION_COUNT SEND_INTERVAL_US epoll|asio
// With a SEND_INTERVAL_US of 0, each connection has one request in flight. Otherwise it sends at
// random times with that mean interval, whether or not it has replies.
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

struct Workload {
  uint16_t port;
  size_t connection_count;
  Duration send_interval;

  std::string GetAddress() const { return fmt::format("127.0.0.1:{}", port); }
};

class EchoServer : public Connection::Handler {
 public:
  explicit EchoServer(std::unique_ptr<Connection> connection) : connection_(std::move(connection)) {
    connection_->SetHandler(this);
  }
  size_t OnData(std::string_view input) override {
    connection_->GetOutput().Append(input);
    return input.size();
  }
  void OnClosed(const absl::Status& /*reason*/) override {}

 private:
  std::unique_ptr<Connection> connection_;
};

struct Totals {
  std::atomic<int64_t> reply_count = 0;
  std::atomic<int64_t> latency_us = 0;
};

// A request begins with the time at which it was sent.
class EchoClient : public Connection::Handler {
 public:
  EchoClient(Runtime& runtime, const Workload& workload, Totals& totals)
      : runtime_(runtime),
        send_interval_(workload.send_interval),
        totals_(totals),
        connection_(runtime.Connect(workload.GetAddress())) {
    connection_->SetHandler(this);
    SendRequest();
  }
  size_t OnData(std::string_view input) override {
    size_t offset = 0;
    for (; offset + kRequestBytes <= input.size(); offset += kRequestBytes) {
      int64_t send_time_us = 0;
      std::memcpy(&send_time_us, &input[offset], sizeof(send_time_us));
      ++totals_.reply_count;
      totals_.latency_us += runtime_.GetTime().count() - send_time_us;
      if (send_interval_ == Duration::zero()) SendRequest();
    }
    return offset;
  }
  void OnClosed(const absl::Status& /*reason*/) override {}

 private:
  void SendRequest() {
    const std::array<int64_t, kRequestBytes / sizeof(int64_t)> request{runtime_.GetTime().count()};
    connection_->GetOutput().Append({reinterpret_cast<const char*>(request.data()), kRequestBytes});
    if (send_interval_ == Duration::zero()) return;
    next_send_time_ += Duration(runtime_.GenerateRandom() % (2 * send_interval_.count()));
    runtime_.Schedule(next_send_time_ - runtime_.GetTime(), [this] { SendRequest(); });
  }

  Runtime& runtime_;
  Duration send_interval_;
  Totals& totals_;
  std::unique_ptr<Connection> connection_;
  Time next_send_time_ = runtime_.GetTime();
};

// Runs the clients while this thread calls `serve` for the given duration.
void MeasureServer(const Workload& workload, const std::function<void(Duration)>& serve) {
  Totals totals;
  std::vector<std::unique_ptr<EventLoop>> loops;
  std::list<EchoClient> clients;
  for (size_t index = 0; index < workload.connection_count; ++index) {
    if (index < kClientThreadCount) loops.push_back(EventLoop::Create().value());
    clients.emplace_back(*loops[index % kClientThreadCount], workload, totals);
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
  totals.reply_count = totals.latency_us = 0;
  const double start_cpu_us = read_cpu_us();
  serve(kMeasurement);
  const double request_count = static_cast<double>(totals.reply_count);
  fmt::print("{:.0f} requests/s, {:.2f} server CPU us/request, {:.0f} us mean latency\n",
             request_count, (read_cpu_us() - start_cpu_us) / request_count,
             static_cast<double>(totals.latency_us) / request_count);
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

void MeasureAsio(const Workload& workload) {
  asio::io_context context(1);
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), workload.port});
  std::list<AsioEcho> servers;
  MeasureServer(workload, [&](Duration duration) {
    while (servers.size() < workload.connection_count) {
      servers.push_back({acceptor.accept()});
      servers.back().socket.set_option(asio::ip::tcp::no_delay(true));
      servers.back().Read();
    }
    context.run_for(duration);
  });
}

void MeasureEventLoop(const Workload& workload, const EventLoopOptions& options) {
  const std::unique_ptr<EventLoop> loop = EventLoop::Create(options).value();
  std::list<EchoServer> servers;
  const auto accept = [&](auto connection) { servers.emplace_back(std::move(connection)); };
  const std::unique_ptr<Listener> listener = loop->Listen(workload.GetAddress(), accept).value();
  MeasureServer(workload, [&](Duration duration) {
    loop->Schedule(duration, [&] { loop->Stop(); });
    loop->Run();
  });
}

}  // namespace
}  // namespace pairkv

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() < 4) {
    fmt::print(stderr, "usage: PORT CONNECTION_COUNT SEND_INTERVAL_US epoll|asio\n");
    return 2;
  }
  const pairkv::Workload workload{static_cast<uint16_t>(std::stoul(arguments[0])),
                                  std::stoul(arguments[1]),
                                  pairkv::Duration(std::stol(arguments[2]))};
  if (arguments[3] == "asio") {
    pairkv::MeasureAsio(workload);
    return 0;
  }
  pairkv::MeasureEventLoop(workload, {});
}
