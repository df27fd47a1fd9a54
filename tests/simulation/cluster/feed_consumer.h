// A consumer of the feed in a process of its own, which stores the events as an archiver does.
#ifndef PAIRKV_TESTS_SIMULATION_CLUSTER_FEED_CONSUMER_H_
#define PAIRKV_TESTS_SIMULATION_CLUSTER_FEED_CONSUMER_H_

#include <optional>
#include <vector>

#include "common/check.h"
#include "feed/feed_reader.h"
#include "feed/feed_switch.h"
#include "tests/simulation/cluster/sim_cluster.h"

namespace pairkv {

class FeedConsumer final : private FeedReader::Handler {
 public:
  // Reads nothing before Restart.
  explicit FeedConsumer(SimCluster& cluster, FeedReaderOptions options = {})
      : cluster_(cluster), process_(cluster.network(), "feed"), options_(std::move(options)) {}

  SimProcess& process() { return process_; }
  FeedReaderOptions& options() { return options_; }  // For the next Restart.
  FeedReader& reader() { return *reader_; }
  const std::vector<FeedEvent>& events() const { return events_; }
  FeedTimestamp watermark() const { return watermark_; }
  size_t CountGaps() const {
    return static_cast<size_t>(std::ranges::count(events_, FeedEventKind::kGap, &FeedEvent::kind));
  }

  // Makes the events so far durable, and acknowledges them.
  void SavePosition() {
    if (!reader_) return;
    options_.position = reader_->GetPosition();
    saved_event_count_ = events_.size();
    reader_->Acknowledge(options_.position);
  }
  // Loses the events after the saved position.
  void Stop() {
    reader_.reset();
    events_.resize(saved_event_count_);
    watermark_ = options_.position.watermark;
  }
  void Restart() {
    Stop();
    options_.seed_addresses = ListNativeAddresses(cluster_.nodes());
    reader_.emplace(process_, options_, static_cast<FeedReader::Handler&>(*this));
  }

 private:
  void OnBatch(FeedBatch batch) override {
    PAIRKV_CHECK(batch.previous_watermark == watermark_, "previous_watermark={} watermark={}",
                 batch.previous_watermark, watermark_);
    for (FeedEvent& event : batch.events) {
      PAIRKV_CHECK(event.timestamp > watermark_ && event.timestamp <= batch.watermark,
                   "timestamp={} after watermark={}", event.timestamp, watermark_);
      watermark_ = event.timestamp;
      events_.push_back(std::move(event));
    }
    watermark_ = batch.watermark;
  }

  SimCluster& cluster_;
  SimProcess process_;
  FeedReaderOptions options_;
  std::optional<FeedReader> reader_;
  std::vector<FeedEvent> events_;
  size_t saved_event_count_ = 0;
  FeedTimestamp watermark_ = 0;
};

// Runs the simulation until a FeedSwitch has ended.
inline absl::Status SwitchFeed(SimCluster& cluster,
                               uint64_t retention_bytes = kDefaultFeedRetentionBytes) {
  std::optional<absl::Status> result;
  const FeedSwitchOptions options{ListNativeAddresses(cluster.nodes()), "", retention_bytes};
  const FeedSwitch feed_switch(cluster.driver(), options,
                               [&](absl::Status status) { result = std::move(status); });
  cluster.RunUntil([&] { return result.has_value(); }, 2 * options.timeout);
  return result.value_or(absl::DeadlineExceededError("the switch has not ended"));
}

}  // namespace pairkv

#endif  // PAIRKV_TESTS_SIMULATION_CLUSTER_FEED_CONSUMER_H_
