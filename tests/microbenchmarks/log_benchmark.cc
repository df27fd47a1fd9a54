// Measures commit latency, CPU time and recovery of the write-ahead log on a real disk, with
// 100 MB of live data and one 16 KiB commit at a time.
// Usage: log_benchmark EMPTY_DIRECTORY SECONDS io_uring|thread
#include <fmt/core.h>

#include <algorithm>
#include <ctime>

#include "persistence/write_ahead_log.h"
#include "runtime/event_loop.h"
#include "tests/unit/persistence/string_image.h"

namespace pairkv {
namespace {

constexpr BucketId kBucketCount = 400;

class LogBenchmark : public WriteAheadLog::Delegate {
 public:
  LogBenchmark(std::string directory, bool use_io_uring)
      : directory_(std::move(directory)),
        loop_(EventLoop::Create({.use_io_uring_for_disk = use_io_uring}).value()) {}

  void Run(Duration duration) {
    OpenLog();
    Time start_time = loop_->GetTime();
    for (BucketId bucket = 0; bucket < kBucketCount; ++bucket) log_->AppendImage(bucket, image_);
    WaitUntilDurable();
    fmt::print("load: {} ms\n", ToMilliseconds(loop_->GetTime() - start_time));

    std::vector<int64_t> latencies_us;
    const std::clock_t start_cpu_us = std::clock();
    for (const Time end_time = loop_->GetTime() + duration; loop_->GetTime() < end_time;) {
      start_time = loop_->GetTime();
      log_->AppendEntry(static_cast<BucketId>(latencies_us.size() % kBucketCount), entry_);
      WaitUntilDurable();
      latencies_us.push_back((loop_->GetTime() - start_time).count());
    }
    std::sort(latencies_us.begin(), latencies_us.end());
    const size_t count = latencies_us.size();
    fmt::print("{} commits: p50 {} us, p99 {} us, p99.9 {} us, max {} us, {} CPU us each\n", count,
               latencies_us[count / 2], latencies_us[count * 99 / 100],
               latencies_us[count * 999 / 1000], latencies_us.back(),
               static_cast<size_t>(std::clock() - start_cpu_us) / count);
    for (const auto& [name, value] : loop_->counters().values()) fmt::print("{}={} ", name, value);

    log_.reset();
    start_time = loop_->GetTime();
    OpenLog();
    fmt::print("\nrecovery of {} MB: {} ms\n", log_->GetTotalBytes() / 1'000'000,
               ToMilliseconds(loop_->GetTime() - start_time));
  }

 private:
  void OpenLog() {
    log_ = WriteAheadLog::Open(*loop_, loop_->OpenDisk(directory_).value(), {}, *this).value();
  }
  void WaitUntilDurable() {
    const LogPosition position = log_->GetAppendedPosition();
    log_->RequestSync();
    while (log_->GetDurablePosition() < position) loop_->Run();
  }

  bool RestoreImage(BucketId /*bucket*/, std::string_view /*image*/) override { return true; }
  size_t ReplayEntries(BucketId /*bucket*/, std::span<const std::string_view> entries) override {
    return entries.size();
  }
  void DropBucket(BucketId /*bucket*/) override {}
  std::unique_ptr<ImageSource> StartImage(BucketId /*bucket*/) override {
    return std::make_unique<StringImage>(image_);
  }
  size_t GetLiveBytes() const override { return kBucketCount * image_.size(); }
  void OnDurable() override { loop_->Stop(); }
  void OnLogFailure(const absl::Status& reason) override {
    throw std::runtime_error(reason.ToString());
  }

  const std::string image_ = std::string(250'000, 'i');
  const std::string entry_ = std::string(16'000, 'e');
  std::string directory_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<WriteAheadLog> log_;
};

}  // namespace
}  // namespace pairkv

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() != 3) {
    fmt::print(stderr, "usage: EMPTY_DIRECTORY SECONDS io_uring|thread\n");
    return 2;
  }
  pairkv::LogBenchmark(arguments[0], arguments[2] == "io_uring")
      .Run(std::chrono::seconds(std::max(1, std::stoi(arguments[1]))));
}
