// What the RESP servers of one process share. Each has its own thread, and only the first listens.
// See journal/gateway-threads.md.
#ifndef PAIRKV_RESP_SERVER_GROUP_H_
#define PAIRKV_RESP_SERVER_GROUP_H_

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "common/types.h"
#include "resp/slow_log.h"

namespace pairkv::resp {

struct MovedSession;

// Thread-safe.
class ServerGroup {
 public:
  // The methods run on the server's own thread.
  class Member {
   public:
    virtual ~Member() = default;
    virtual void AdoptSession(MovedSession& session) = 0;
    // Returns the lines of CLIENT LIST.
    virtual std::string DescribeSessions() const = 0;
    // Makes space for a reply of `reply_bytes` that waits in some member.
    virtual void CloseSlowReaders(size_t reply_bytes) = 0;
    virtual void StopSessions() = 0;
  };
  using Job = absl::AnyInvocable<void(Member&)>;
  // Runs a callback on one member's thread, in the order of the calls. Any thread may call it.
  using PostFunction = std::function<void(Callback)>;

  struct Load {
    ClusterId cluster_id = 0;  // The addresses of a late member may lead to another cluster.
    double busy_share = 1;     // Of the time, in which its loop has worked.
    bool can_split = false;    // Moving only a part of it is possible.
  };
  struct Transfer {
    size_t member_index = 0;
    double load_share = 0;  // Of the sender. At 1 its idle connections move too.
  };

  // `start_member` must not block. It makes a new server call AddMember, or fails silently.
  explicit ServerGroup(size_t max_member_count = 1, std::function<void()> start_member = nullptr)
      : max_member_count_(max_member_count), start_member_(std::move(start_member)) {}

  size_t max_member_count() const { return max_member_count_; }
  size_t GetMemberCount() const;
  // Returns the member's index. A group of one member needs no `post`.
  size_t AddMember(Member& member, PostFunction post);
  // On the member's own thread. Its jobs are dropped from then on.
  void RemoveMember(size_t index);
  void PostJob(size_t index, Job job);
  // Returns the number of members that get `job`.
  size_t PostToOthers(size_t own_index, const std::function<void(Member&)>& job);

  // Each member calls it periodically. Returns where that one should move connections, if anywhere.
  // A member receives none before its first report.
  std::optional<Transfer> ReportLoad(size_t index, const Load& load, Time now);
  static bool IsSaturated(double busy_share);

  bool is_stopping() const { return is_stopping_; }
  // Calls StopSessions of the other members.
  void BeginShutdown(size_t own_index);

  // A connection counts as long as it holds its ticket, also between two members.
  std::shared_ptr<void> IssueConnectionTicket() const { return ticket_; }
  size_t GetConnectionCount() const { return static_cast<size_t>(ticket_.use_count()) - 1; }
  SlowLog& slow_log() { return slow_log_; }
  // Members add to these two in batches.
  std::atomic<size_t>& buffered_bytes() { return buffered_bytes_; }
  std::atomic<uint64_t>& command_count() { return command_count_; }

 private:
  struct Slot {
    Member* member = nullptr;
    PostFunction post;
    Load load;           // Its `cluster_id` is 0 until the first report.
    Time busy_time{};    // When it last had too much load to be merged.
    Time settle_time{};  // Until then, its load does not show its latest transfer.
  };

  std::optional<Transfer> FindRelief(Slot& sender, Time now);

  const size_t max_member_count_;
  const std::function<void()> start_member_;
  const std::shared_ptr<void> ticket_ = std::make_shared<char>();
  std::atomic<size_t> buffered_bytes_ = 0;
  std::atomic<uint64_t> command_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  SlowLog slow_log_;

  mutable std::mutex mutex_;  // For the following.
  std::vector<Slot> slots_;
  size_t started_count_ = 1;  // Including the members that have no slot yet.
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SERVER_GROUP_H_
