// The receiving side of copying buckets: it takes copies from the network, and answers each one
// when its effect is durable.
#ifndef PAIRKV_REPLICATION_COPY_RECEIVER_H_
#define PAIRKV_REPLICATION_COPY_RECEIVER_H_

#include <deque>
#include <map>
#include <memory>

#include "replication/copy_installer.h"

namespace pairkv {

// Images are decoded as their chunks arrive. The copies on one bulk channel are installed and
// answered in order.
class CopyReceiver final : private Channel::Handler {
 public:
  CopyReceiver(NodeContext& context, PeerNetwork& peers, Backup& backup, CopySender& copy_sender);

  // Takes over an accepted, open channel of ChannelKind::kBulk.
  void Adopt(std::unique_ptr<Channel> channel);
  // Handles a CopyEnd or a LogOnlyCopy from the peer channel. Returns false if it is malformed.
  bool OnPeerCopy(NodeId peer, MessageType type, std::string_view payload);
  // Tells the controller if `route` takes this node's complete copy for a log-only one.
  void ReportCompleteCopy(const Route& route);
  void OnDurable();

 private:
  template <typename Message>
  struct Pending {
    LogPosition log_position = 0;  // That must be durable first.
    Message message;
  };
  struct Source {
    std::unique_ptr<Channel> channel;
    std::unique_ptr<ImageInstaller> partial_image;
    bool is_discarding_image = false;
    std::string partial_entries;
    // The first one waits for the log to write its image if `is_staging`, and else for entries.
    std::deque<ReceivedCopy> copies;
    bool is_staging = false;
    std::deque<Pending<CopyResult>> results;
    Time resume_time{};  // Of the last CopyPause.
  };

  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  // Tells `source` to pause if this node's requests need the CPU time of `byte_count` bytes.
  void PaceSource(Source& source, size_t byte_count);
  bool OnImageChunk(Source& source, const ImageChunk& chunk);
  bool HasRoomForCopy(const ReceivedCopy& copy) const;
  size_t CountPendingImageBytes() const;
  // Also adopts the copy's route. Returns nullopt if `payload` is malformed.
  std::optional<ReceivedCopy> DecodeCopy(MessageType type, std::string_view payload);
  // Stops at a copy that has to wait. Returns false if a copy is malformed.
  bool InstallCopies(Source& source);
  // Closes the channel of `node` if one of its copies is malformed.
  void ResumeCopies(NodeId node);
  void ResumeEarlyImages();
  std::optional<Pending<CopyResult>> InstallCopy(CopyInstaller::Action action,
                                                 const ReceivedCopy& copy);

  NodeContext& context_;
  PeerNetwork& peers_;
  CopyInstaller installer_;
  std::map<NodeId, Source> sources_;
  std::deque<Pending<std::pair<NodeId, CopyResult>>> peer_results_;
  std::deque<Pending<BucketEpoch>> complete_copies_;
  Time resume_time_{};  // See CopyPacer. It covers the bytes of all sources.
  Timer early_image_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_RECEIVER_H_
