// Sends bucket copies to their targets, fast enough to fill the bottleneck but without a queue
// that would delay other traffic. See journal/copy-flow-control.md.
#ifndef PAIRKV_REPLICATION_COPY_TRANSPORT_H_
#define PAIRKV_REPLICATION_COPY_TRANSPORT_H_

#include <algorithm>
#include <compare>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "policy/delay_window.h"
#include "replication/messages.h"
#include "replication/node_context.h"
#include "store/image_encoder.h"

namespace pairkv {

// The entries that a move may leave to its new epoch, which refuses requests until they are sent.
inline constexpr size_t kMaxMoveBacklogBytes = size_t{4} << 20U;

// kShortSuffix is exempt from the windows. Requests wait for all but the last two, which are paced.
enum class CopyPriority { kShortSuffix, kAwaited, kNewEpoch, kBaseImage, kMove };

// One send of a copy. Lower tickets start first.
struct CopyTicket {
  CopyPriority priority = CopyPriority::kNewEpoch;
  uint64_t id = 0;
  BucketId bucket = 0;
  auto operator<=>(const CopyTicket&) const = default;
};

// Two windows apply over all targets: one to the bytes that their hosts have not acknowledged,
// which queue in the network, and one to the copies that they have not answered, which also queue
// for their loops and disks. Copies that no request waits for use a part of the first window, and
// the CPU time that the requests of both nodes leave. Moves use only a fraction of the time while
// they meet a queue.
class CopyTransport final : private Channel::Handler {
 public:
  struct Content {
    std::unique_ptr<ImageEncoder> image;  // Null if `end` has entries instead.
    CopyEnd end;
    bool allows_log_only = false;

    // Returns the result of `visit` for `end`, as the message of the right type.
    auto VisitEnd(const auto& visit) const {
      return allows_log_only ? visit(LogOnlyCopy{end}) : visit(end);
    }
  };
  class Delegate {
   public:
    virtual ~Delegate() = default;
    // The entries in the result only have to stay valid until the next event.
    virtual Content StartCopy(const CopyTicket& ticket) = 0;
    // `sent_fraction` of the image of `bucket` has been sent.
    virtual void OnImageProgress(BucketId bucket, double sent_fraction) = 0;
    virtual void OnCopyResult(const CopyResult& result) = 0;
    // The copies that were started for `target` get no result. Queued ones remain queued.
    virtual void OnChannelLost(NodeId target) = 0;
  };

  CopyTransport(NodeContext& context, Delegate& delegate);

  void Enqueue(NodeId target, const CopyTicket& ticket);
  // Returns false if `ticket` is not queued.
  bool Dequeue(NodeId target, const CopyTicket& ticket);
  // Dequeues `ticket`, and stops any image of its bucket. The latter closes the channel, because
  // the protocol has no other way to discard a partial image.
  void Cancel(NodeId target, const CopyTicket& ticket);

 private:
  struct Stream {
    CopyTicket ticket;
    Content content;
    Time start_time{};
    std::string chunked_entries;  // Owns `content.end.entries` if they are sent in chunks.
    size_t sent_image_bytes = 0;

    size_t GetByteCount() const {
      return content.image ? content.image->image_bytes()
                           : std::max(chunked_entries.size(), content.end.entries.size());
    }
  };
  struct Target {
    std::set<CopyTicket> queue;
    std::unique_ptr<Channel> channel;
    Incarnation incarnation = 0;  // Of the process that `channel` leads to.
    Time next_dial_time = Time::min();
    Time resume_time = Time::min();  // Of its background copies; see CopyPause.
    std::optional<Stream> stream;    // The copy that is partly sent.
    FlightQueue unacknowledged;
    size_t window_growth_bytes = 0;  // Of the slow start on `channel`.
    Duration last_ack_interval{};
    FlightQueue unanswered;      // Copies that are completely sent.
    std::deque<bool> is_staged;  // For each of `unanswered`; see WriteAheadLog::StageImage.

    bool has_work() const { return stream || !queue.empty(); }
    // A CopyReceiver stops reading while a complete copy waits behind a staged image. Further bytes
    // would close TCP's window, and the dead peer timeout would then discard both copies.
    bool MayHavePausedReading() const {
      return is_staged.size() >= 2 && is_staged[is_staged.size() - 2];
    }
    Duration GetStallDuration(Time now) const {
      return std::max(unacknowledged.GetStallDuration(now), unanswered.GetStallDuration(now));
    }
  };
  struct Load {
    size_t unacknowledged_bytes = 0;
    Duration drain_duration{};  // Of those bytes.
    size_t copy_count = 0;      // Started, and not answered.
    size_t copy_bytes = 0;
    bool is_awaiting_target = false;
    bool includes_stalled_targets = false;

    void Add(const Target& target);
  };

  bool OnMessage(Channel& channel, MessageType type, std::string_view payload) override;
  void OnClose(Channel& channel, const absl::Status& reason) override;

  void SendWithinWindows();
  void CollectAcknowledgements(Target& target);
  // Returns the target that may send next, or null.
  Target* ChooseTarget();
  Load MeasureLoad() const;
  bool IsStalled(const Target& target) const;
  // Returns the priority whose pace applies to `target`, which has work.
  CopyPriority ChoosePace(const Target& target) const;
  // As ChoosePace, whatever the age of the current image.
  CopyPriority GetPriority(const Target& target) const;
  // Returns nullopt unless the image for `target` has taken half of the controller's timeout.
  std::optional<Duration> GetOverdueDuration(const Target& target) const;
  Duration GetQueueDelayLimit(const Target& target) const;
  // Returns the bytes that may be in flight to `target` while its rate is still being measured.
  size_t GetSlowStartBytes(const Target& target) const;
  bool FitsWindows(const Load& total_load, const Target& target);
  void RenewBurstBudget();
  // Sends a chunk, the end of a copy, or both. Returns the number of bytes.
  size_t SendNextPart(Target& target);
  void CloseChannel(NodeId node, bool is_failure);
  void ScheduleNextAttempt(bool has_sent);
  void RequestSend();

  NodeContext& context_;
  Delegate& delegate_;
  std::map<NodeId, Target> targets_;
  DelayWindow network_window_;
  DelayWindow copy_window_;
  Time resume_time_ = Time::min();  // Of all background copies; see CopyPacer.
  size_t burst_bytes_;
  int64_t burst_budget_bytes_ = 0;  // What is left of the current burst.
  bool has_burst_result_ = false;   // A copy has been answered since its start.
  Time last_move_send_time_{};
  std::optional<Time> next_burst_time_ = Time::min();  // Unknown until the last burst is complete.
  Timer send_timer_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COPY_TRANSPORT_H_
