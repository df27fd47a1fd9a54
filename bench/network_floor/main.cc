// Measures the latency that the network and the machines alone give the main job: the same hops
// over TCP, without data, disks, locks or retries. See docs/benchmark.md.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <array>
#include <nlohmann/json.hpp>

#include "bench/arrival_process.h"
#include "bench/clock.h"
#include "bench/network_floor/relay.h"
#include "bench/results.h"
#include "cluster/number_options.h"
#include "cluster/status_macros.h"
#include "runtime/event_loop.h"

namespace pairkv::bench {
namespace {

constexpr Duration kDrainTimeout = std::chrono::milliseconds(2500);

struct FloorOptions {
  std::vector<std::string> servers;
  std::string listen_address;
  size_t server_index = 0;
  double rate = 1000;
  double duration_seconds = 10;
  double warm_up_seconds = 5;
  size_t client_count = 1;
};

class FloorGenerator {
 public:
  FloorGenerator(EventLoop& loop, const FloorOptions& options)
      : loop_(loop),
        origin_(Clock::now() + FromSeconds(options.warm_up_seconds)),
        workload_({}, loop.GenerateRandom()),
        arrivals_({{FromSeconds(options.duration_seconds), options.rate}},
                  FromSeconds(options.warm_up_seconds), 1, ArrivalKind::kPoisson,
                  loop.GenerateRandom()),
        next_time_(arrivals_.DrawNextTime()),
        timer_(loop, [this] { SendDueOperations(); }) {
    for (size_t index = 0; index < options.client_count; ++index) {
      clients_.push_back(std::make_unique<RelayClient>(loop, options.servers));
    }
    timer_.Start({});
  }

  nlohmann::ordered_json BuildReport() const {
    return {{"single_key", single_key_.Describe()}, {"trades", trades_.Describe()}};
  }

 private:
  struct Tally {
    nlohmann::ordered_json Describe() const {
      return {{"count", sent_count},
              {"late_count", sent_count - punctual_count},
              {"p50_ms", 1000 * ToSeconds(latency.ComputeQuantile(0.5))},
              {"p99_ms", 1000 * ToSeconds(latency.ComputeQuantile(0.99))},
              {"p999_ms", 1000 * ToSeconds(latency.ComputeQuantile(0.999))}};
    }

    uint64_t sent_count = 0;
    uint64_t punctual_count = 0;
    Histogram latency;
  };

  void SendDueOperations() {
    const Duration now = GetTimeSince(origin_);
    for (; next_time_ && *next_time_ <= now; next_time_ = arrivals_.DrawNextTime()) {
      SendOperation(*next_time_);
    }
    if (next_time_) {
      timer_.Start(*next_time_ - now);
    } else {
      loop_.Schedule(kDrainTimeout, [this] { loop_.Stop(); });
    }
  }

  void SendOperation(Duration intended_time) {
    const PlannedOperation planned = workload_.PlanOperation();
    Tally& tally = intended_time < Duration(0) ? warm_up_
                   : IsTrade(planned.kind)     ? trades_
                                               : single_key_;
    ++tally.sent_count;
    const auto record = [this, &tally, intended_time] {
      const Duration latency = GetTimeSince(origin_) - intended_time;
      tally.latency.Record(latency);
      if (latency <= kLateThreshold) ++tally.punctual_count;
    };
    RelayClient& client = *clients_[loop_.GenerateRandom() % clients_.size()];
    std::vector<size_t> servers(planned.transfers.size());
    for (size_t& server : servers) server = client.DrawServer();
    if (!IsTrade(planned.kind)) return client.Call(servers[0], CallKind::kReplicate, 0, record);
    client.CallAll(servers, CallKind::kEcho, [&client, servers, record] {
      client.Call(servers[0], CallKind::kCommit, servers.size() - 1, record);
    });
  }

  EventLoop& loop_;
  Clock::time_point origin_;
  Workload workload_;
  ArrivalProcess arrivals_;
  std::optional<Duration> next_time_;
  std::vector<std::unique_ptr<RelayClient>> clients_;
  Tally warm_up_;
  Tally single_key_;
  Tally trades_;
  Timer timer_;
};

absl::Status RunFloor(const FloorOptions& options) {
  PAIRKV_TRY_VALUE(loop, EventLoop::Create());
  loop->StopOnSignals();
  if (options.listen_address.empty()) {
    FloorGenerator generator(*loop, options);
    loop->Run();
    fmt::print("{}\n", generator.BuildReport().dump());
    return absl::OkStatus();
  }
  RelayServer server(*loop, options.servers, options.server_index);
  PAIRKV_TRY(server.Listen(options.listen_address));
  loop->Run();
  return absl::OkStatus();
}

}  // namespace
}  // namespace pairkv::bench

int main(int argc, char** argv) try {
  pairkv::bench::FloorOptions options;
  CLI::App app("Measure the main job's hops without pairkv");
  app.add_option("--servers", options.servers, "Every server: HOST:PORT, comma-separated")
      ->required()
      ->delimiter(',')
      ->expected(2, 65'535);
  CLI::Option* listen = app.add_option("--listen-address", options.listen_address,
                                       "Serve here until SIGTERM; without it, generate load");
  app.add_option("--index", options.server_index, "This server's index in --servers")
      ->needs(listen);
  app.add_option("--rate", options.rate, "Operations per second")->check(CLI::Range(1.0, 1e7));
  app.add_option("--duration", options.duration_seconds, "Measured seconds")
      ->check(CLI::Range(0.1, 86'400.0));
  app.add_option("--warm-up", options.warm_up_seconds, "Seconds before measuring")
      ->check(CLI::Range(0.0, 3600.0));
  app.add_option("--clients", options.client_count, "Sets of connections to the servers")
      ->check(CLI::Range(1, 100'000));
  pairkv::RequireDecimalNumbers(app);
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = pairkv::bench::RunFloor(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return EXIT_FAILURE;
}
