// Keeps a command that writes many keys from overflowing the feed. See docs/feed.md#retention.
#ifndef PAIRKV_CLI_FEED_PACER_H_
#define PAIRKV_CLI_FEED_PACER_H_

#include <optional>

#include "cli/progress_printer.h"
#include "cluster/cluster_probe.h"

namespace pairkv {

class FeedPacer {
 public:
  FeedPacer(ClusterProbe& probe, ProgressPrinter& printer, Duration timeout)
      : probe_(probe), printer_(printer), timeout_(timeout) {}

  // Waits for up to `timeout` until no node uses more than a quarter of its retention.
  absl::Status WaitForCapacity();
  // What may be written after that. It is empty until a node has reported the feed to be on, which
  // needs Role::kAdmin.
  std::optional<size_t> chunk_bytes() const { return chunk_bytes_; }

 private:
  // Updates `chunk_bytes_`, and returns the highest share of the retention among the nodes that
  // answer. Fails if none answers in time.
  absl::StatusOr<uint64_t> FetchUsedPercent();

  ClusterProbe& probe_;
  ProgressPrinter& printer_;
  Duration timeout_;
  std::optional<size_t> chunk_bytes_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLI_FEED_PACER_H_
