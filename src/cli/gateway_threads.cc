#include "cli/gateway_threads.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <system_error>

#include "cli/heap.h"
#include "cluster/cpu_limit.h"
#include "cluster/status_macros.h"
#include "cluster/system_memory.h"
#include "policy/memory_budget.h"

namespace pairkv {
namespace {

// For its map, its links and the replies that it has in flight.
constexpr size_t kMemoryBytesPerThread = size_t{256} << 20U;
constexpr size_t kMaxWorkerSeedCount = 8;
constexpr Duration kCounterReportInterval = std::chrono::milliseconds(100);

size_t ChooseMaxThreadCount(size_t memory_limit_bytes) {
  cpu_set_t cores;
  const int core_count = sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
  // A quota that the threads exceed stops all of them for the rest of its period.
  const auto count = static_cast<size_t>(std::floor(FindThrottlingCpuLimit().value_or(core_count)));
  return std::max<size_t>(std::min(count, memory_limit_bytes / kMemoryBytesPerThread), 1);
}

// The result shares nothing with `credentials`, so another thread may use it.
Credentials CloneCredentials(const Credentials& credentials) {
  Credentials clone;
  clone.ReplacePasswords(credentials);
  return clone;
}

}  // namespace

GatewayThreads::GatewayThreads(EventLoop& main_loop, const GatewayFlags& flags,
                               Credentials credentials, std::vector<std::string> seed_addresses)
    : main_loop_(main_loop),
      flags_(flags),
      credentials_(std::move(credentials)),
      seed_addresses_(std::move(seed_addresses)),
      memory_limit_bytes_(ReadDefaultMemoryLimit(/*machine_node_count=*/1)),
      group_(std::make_shared<resp::ServerGroup>(
          flags.max_thread_count != 0 ? flags.max_thread_count
                                      : ChooseMaxThreadCount(memory_limit_bytes_),
          [this] { main_loop_.Post([this] { StartWorker(); }); })),
      memory_timer_(main_loop, [this] {
        MeasureMemory(main_loop_, main_heap_bytes_);
        memory_timer_.Start(ComputeMeasurementInterval(main_loop_.memory_pool().limit_bytes()));
      }) {
  memory_timer_.Defer();
}

GatewayThreads::~GatewayThreads() {
  for (Worker& worker : workers_) {
    const std::lock_guard lock(mutex_);
    worker.is_stop_requested = true;
    if (worker.loop != nullptr) worker.loop->Stop();
  }
  for (Worker& worker : workers_) worker.thread.join();
}

absl::StatusOr<FrontEnd> GatewayThreads::StartFirstFrontEnd() {
  absl::StatusOr<FrontEnd> front_end = StartMember(main_loop_, credentials_, seed_addresses_);
  if (front_end.ok()) main_client_ = front_end->client.get();
  return front_end;
}

Counters GatewayThreads::SumCounters() {
  const std::lock_guard lock(mutex_);
  Counters sum;
  for (const Worker& worker : workers_) sum.AddCounters(worker.counters);
  return sum;
}

absl::StatusOr<FrontEnd> GatewayThreads::StartMember(EventLoop& loop,
                                                     const Credentials& credentials,
                                                     std::vector<std::string> seed_addresses) {
  loop.memory_pool().set_limit_bytes(memory_limit_bytes_);
  return StartFrontEnd(
      loop, flags_.front_end, credentials,
      {.seed_addresses = std::move(seed_addresses), .unknown_sends = unknown_sends_},
      {group_, [&loop](Callback callback) { loop.Post(std::move(callback)); }});
}

void GatewayThreads::StartWorker() {
  Worker& worker = workers_.emplace_back();
  worker.credentials = CloneCredentials(credentials_);
  // The gateway's own seeds may have been removed since its start.
  for (const NodeInfo& node : main_client_->GetMap().nodes()) {
    if (node.is_up && worker.seed_addresses.size() < kMaxWorkerSeedCount) {
      worker.seed_addresses.push_back(node.address);
    }
  }
  worker.seed_addresses.insert(worker.seed_addresses.end(), seed_addresses_.begin(),
                               seed_addresses_.end());
  try {
    worker.thread = std::thread([this, &worker] {
      const absl::Status status = RunWorker(worker);
      if (!status.ok()) spdlog::warn("cannot start another thread: {}", status.ToString());
    });
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start another thread: {}", error.what());
    workers_.pop_back();
  }
}

absl::Status GatewayThreads::RunWorker(Worker& worker) {
  PAIRKV_TRY_VALUE(loop, EventLoop::Create(flags_.server.GetLoopOptions()));
  {
    const std::lock_guard lock(mutex_);
    if (worker.new_credentials) worker.credentials.ReplacePasswords(*worker.new_credentials);
    if (worker.is_stop_requested) return absl::OkStatus();
    worker.loop = loop.get();
  }
  const absl::StatusOr<FrontEnd> front_end =
      StartMember(*loop, worker.credentials, worker.seed_addresses);
  Timer memory_timer(*loop, [&] {
    MeasureMemory(*loop, worker.heap_bytes);
    memory_timer.Start(ComputeMeasurementInterval(loop->memory_pool().limit_bytes()));
  });
  Timer counter_timer(*loop, [&] {
    const std::lock_guard lock(mutex_);
    worker.counters = loop->counters();
    counter_timer.Start(kCounterReportInterval);
  });
  memory_timer.Defer();
  counter_timer.Defer();
  loop->counters().Increment("resp_threads_started");
  if (front_end.ok()) loop->Run();
  const std::lock_guard lock(mutex_);
  worker.loop = nullptr;
  return front_end.status();
}

void GatewayThreads::DistributeCredentials() {
  const std::lock_guard lock(mutex_);
  for (Worker& worker : workers_) {
    if (worker.loop == nullptr) {
      worker.new_credentials = CloneCredentials(credentials_);
    } else {
      worker.loop->Post([&worker, update = CloneCredentials(credentials_)] {
        worker.credentials.ReplacePasswords(update);
      });
    }
  }
}

void GatewayThreads::MeasureMemory(EventLoop& loop, size_t& heap_bytes) {
  MemoryPool& pool = loop.memory_pool();
  const size_t measured_bytes = MeasureProcessMemory(pool.limit_bytes() / 2);
  const size_t new_heap_bytes = SubtractSaturating(measured_bytes, kCodeAndStackBytes);
  const std::lock_guard lock(mutex_);
  total_heap_bytes_ += new_heap_bytes - std::exchange(heap_bytes, new_heap_bytes);
  pool.RecordProcessBytes(measured_bytes == 0 ? 0 : kCodeAndStackBytes + total_heap_bytes_);
}

}  // namespace pairkv
