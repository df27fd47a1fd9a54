// The target's side of copying buckets.
#ifndef PAIRKV_REPLICATION_COPY_RECEIVER_H_
#define PAIRKV_REPLICATION_COPY_RECEIVER_H_

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "replication/image_installer.h"
#include "replication/messages.h"
#include "replication/node_context.h"

namespace pairkv {

// Images are decoded as their chunks arrive. The copies of one source are installed and answered
// in order.
class CopyReceiver final : private Channel::Handler {
 public:
  explicit CopyReceiver(NodeContext& context) : context_(context) {}

  // Takes over an accepted, open channel of ChannelKind::kBulk.
  void Adopt(std::unique_ptr<Channel> channel);
  void OnDurable();

 private:
  struct ReceivedCopy {
    std::unique_ptr<ImageInstaller> image;  // Null for a copy that is only a tail.
    uint64_t id = 0;
    Route route;
    CopyPosition base;
    std::string tail;
    size_t known_tail_bytes = 0;  // Of the entries that the bucket already has.
    bool is_prepared = false;     // ImageInstaller::Prepare has been called.
  };
  struct PendingResult {
    LogPosition log_position = 0;
    CopyResult result;
  };
  struct Source {
    std::unique_ptr<Channel> channel;
    std::unique_ptr<ImageInstaller> partial_image;
    std::deque<ReceivedCopy> copies;  // The first one waits for the log to write its image.
    std::deque<PendingResult> results;
  };

  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  bool OnImageChunk(Source& source, const ImageChunk& chunk);
  bool OnCopyEnd(Source& source, const CopyEnd& end);
  void OnImagePrepared(Source& source);
  // Stops at an image that the log has to write first. Returns false if a copy is malformed.
  bool InstallCopies(Source& source);
  // Returns the result of a copy that must not be installed. Otherwise sets its
  // `known_tail_bytes` and returns nullopt.
  std::optional<CopyCode> CheckCopy(ReceivedCopy& copy) const;
  // Returns false if `copy` is malformed.
  // `route` is the current one, and `bucket` this node's copy or null.
  bool AwaitsMoveImage(const Route& route, const Route& move_route, const Bucket* bucket) const;
  bool InstallCopy(ReceivedCopy& copy);
  void SendDurableResults(Source& source);

  NodeContext& context_;
  std::map<NodeId, Source> sources_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_RECEIVER_H_
