// Sends bucket copies to their targets, fast enough to fill the bottleneck but without a queue
// that would delay other traffic. See journal/copy-flow-control.md.
#ifndef PAIRKV_REPLICATION_COPY_TRANSPORT_H_
#define PAIRKV_REPLICATION_COPY_TRANSPORT_H_

#include <algorithm>
#include <compare>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "replication/delay_window.h"
#include "replication/messages.h"
#include "replication/node_context.h"
#include "store/image_encoder.h"

namespace pairkv {

// kShortTail ends a move whose image is already sent, and is exempt from the windows.
enum class CopyPriority { kShortTail, kBusy, kAwaited, kNewEpoch, kMove };

// One send of a copy. Lower tickets start first.
struct CopyTicket {
  CopyPriority priority = CopyPriority::kNewEpoch;
  int64_t rank = 0;
  uint64_t id = 0;
  BucketId bucket = 0;
  auto operator<=>(const CopyTicket&) const = default;
};

// Two windows apply over all targets: one to the bytes that their hosts have not acknowledged,
// which queue in the network, and one to the copies that they have not answered, which also queue
// for their loops and disks. Planned moves only use a fraction of the time.
class CopyTransport final : private Channel::Handler {
 public:
  struct Content {
    std::unique_ptr<ImageEncoder> image;  // Null if `end` has a tail instead.
    CopyEnd end;
  };
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // The tail in the result only has to stay valid until the next event.
    virtual Content StartCopy(const CopyTicket& ticket) = 0;
    virtual void OnCopyResult(const CopyResult& result) = 0;
    // The copies that were started for `target` get no result. Queued ones remain queued.
    virtual void OnChannelLost(NodeId target, bool is_failure) = 0;
  };

  CopyTransport(NodeContext& context, Delegate& delegate);

  void Enqueue(NodeId target, const CopyTicket& ticket);
  // Returns false if `ticket` is not queued.
  bool Dequeue(NodeId target, const CopyTicket& ticket);
  // Dequeues `ticket`, and stops any image of its bucket. The latter closes the channel, because
  // the protocol has no other way to discard a partial image.
  void Cancel(NodeId target, const CopyTicket& ticket);
  // Returns for how long `target` has been overdue with an acknowledgement or a result.
  Duration MeasureSilence(NodeId target);

 private:
  struct Stream {
    CopyTicket ticket;
    Content content;
    Time start_time{};
  };
  struct Target {
    std::set<CopyTicket> queue;
    std::unique_ptr<Channel> channel;
    Time next_dial_time = Time::min();
    std::optional<Stream> stream;  // The image that is partly sent.
    FlightQueue unacknowledged;
    FlightQueue unanswered;  // Copies that are completely sent.

    bool has_work() const { return stream || !queue.empty(); }
    Duration GetSilence(Time now) const {
      return std::max(unacknowledged.GetSilence(now), unanswered.GetSilence(now));
    }
  };
  struct Load {
    size_t unacknowledged_bytes = 0;
    size_t copy_count = 0;  // Started, and not answered.
    size_t copy_bytes = 0;
    bool is_awaiting_target = false;
    bool includes_silent_targets = false;

    void Add(const Target& target);
  };

  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  void SendWithinWindows();
  void CollectAcknowledgements(Target& target);
  // Returns the target that may send next, or null.
  Target* ChooseTarget();
  Load MeasureLoad() const;
  bool IsSilent(const Target& target) const;
  bool IsPaced(const Target& target) const;
  bool FitsWindows(const Load& total_load, const Target& target);
  void RenewMoveBudget();
  // Sends a chunk of an image, the end of a copy, or both. Returns the number of bytes.
  size_t SendNextPart(Target& target);
  void CloseChannel(NodeId node, bool is_failure);
  void ScheduleNextAttempt(bool has_sent);
  void RequestSend();

  NodeContext& context_;
  Delegate& delegate_;
  std::map<NodeId, Target> targets_;
  DelayWindow network_window_;
  DelayWindow copy_window_;
  int64_t move_budget_bytes_ = 0;  // What is left of the current burst.
  Time last_move_send_time_{};
  std::optional<Time> next_burst_time_ = Time::min();  // Unknown until the last burst is complete.
  Timer send_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_TRANSPORT_H_
