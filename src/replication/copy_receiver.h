// The target's side of copying buckets.
#ifndef PAIRKV_REPLICATION_COPY_RECEIVER_H_
#define PAIRKV_REPLICATION_COPY_RECEIVER_H_

#include <deque>
#include <map>
#include <memory>

#include "replication/messages.h"
#include "replication/node_context.h"

namespace pairkv {

class CopyReceiver final : private Channel::Handler {
 public:
  explicit CopyReceiver(NodeContext& context) : context_(context) {}

  // Takes over an accepted, open channel of ChannelKind::kBulk.
  void Adopt(std::unique_ptr<Channel> channel);
  void OnDurable();

 private:
  struct PendingResult {
    LogPosition log_position = 0;
    CopyResult result;
  };
  struct Source {
    std::unique_ptr<Channel> channel;
    ByteBuffer image;
    std::deque<PendingResult> results;
  };

  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  bool OnCopyEnd(Source& source, const CopyEnd& end);
  // Returns nullopt if the image or the tail is malformed.
  std::optional<CopyCode> InstallCopy(const CopyEnd& end, std::string_view image);
  void SendDurableResults(Source& source);

  NodeContext& context_;
  std::map<NodeId, Source> sources_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_RECEIVER_H_
