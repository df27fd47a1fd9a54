// Delays a large write until its values are at the bucket's backup. Its batch is then short, and
// does not delay the other buckets of the link. See journal/large-values.md.
#ifndef PAIRKV_NODE_VALUE_PRELOADER_H_
#define PAIRKV_NODE_VALUE_PRELOADER_H_

#include <map>
#include <memory>
#include <string>

#include "replication/peer_network.h"

namespace pairkv {

// To the code that runs it, a delayed message is one that was slow in the network. That code checks
// the route afterwards, and the batch is correct whether or not the backup has the values.
class ValuePreloader {
 public:
  using RunCallback = absl::AnyInvocable<void(std::string_view message)>;

  ValuePreloader(NodeContext& context, PeerNetwork& peers) : context_(context), peers_(peers) {}

  bool IsLarge(std::string_view operations) const { return operations.size() > max_small_bytes_; }
  // Calls `run`, now or later, with `message` or a copy of it. `operations` is a sequence of
  // OperationView, of which those in `bucket` count. `session_id` is 0 for a node's message.
  void RunAfterPreload(BucketId bucket, std::string_view operations, std::string_view message,
                       uint64_t session_id, RunCallback run);
  // Runs the delayed messages of `session_id` now.
  void RunDelayedMessages(uint64_t session_id);

 private:
  struct DelayedMessage {
    uint64_t session_id = 0;
    std::string bytes;
    RunCallback run;
  };

  std::vector<std::string_view> ListLargeValues(BucketId bucket, std::string_view operations) const;
  void RunDelayedMessage(uint64_t id);

  NodeContext& context_;
  PeerNetwork& peers_;
  const size_t max_small_bytes_ = context_.runtime.GetTransportTuning().max_small_frame_bytes;
  std::map<uint64_t, DelayedMessage> messages_;  // By ID.
  size_t delayed_bytes_ = 0;
  uint64_t last_id_ = 0;
  const std::shared_ptr<ValuePreloader*> self_ = std::make_shared<ValuePreloader*>(this);
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_VALUE_PRELOADER_H_
