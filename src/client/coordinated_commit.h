// The attempts of a write in which the home decides last. See docs/architecture.md.
#ifndef PAIRKV_CLIENT_COORDINATED_COMMIT_H_
#define PAIRKV_CLIENT_COORDINATED_COMMIT_H_

#include <optional>
#include <set>
#include <span>
#include <string>

#include "client/write_request.h"

namespace pairkv {

// Chooses the home of each attempt from what the earlier ones have met, and sends the request.
class CoordinatedCommit {
 public:
  // `call` owns this object and `options`. `handler` gets one reply for each Submit.
  template <typename Owner>
  CoordinatedCommit(CallContext& context, const CallOptions& options,
                    BucketRequest::Handler& handler, const Owner* call)
      : context_(context), options_(options), call_(*call), request_(context, handler, call) {}

  // `buckets` has the bucket of each of `operations`. Both stay valid. The first `guard_count`
  // operations are no home unless nothing else is.
  void SetTransaction(std::span<const Operation> operations, std::span<const BucketId> buckets,
                      size_t guard_count);

  // Precedes every attempt of the call. Returns false if it needs the home as its coordinator.
  bool ChooseHome();
  // Makes `home` that of all further attempts.
  void FixHome(BucketId home) { fixed_home_ = home; }
  // Requires SetBody. `node_deadline` is Time::max() if the call has none.
  void Submit(Time node_deadline);
  // Also replaces the body of a submitted request.
  void SetBody(std::string body);

  BucketId home() const { return home_; }
  bool is_two_phase() const { return is_two_phase_; }
  bool has_reservation() const { return has_reservation_; }  // The home awaits the next attempt.
  size_t body_bytes() const { return body_.size(); }
  WriteRequest& request() { return request_; }
  const WriteRequest& request() const { return request_; }
  UnknownSends::Send DescribeSend() const {
    return {home_, request_.GetResolveBody(), submit_time_};
  }

  // Returns true if `reply` says that the attempt has timed out behind others on its keys.
  bool IsQueueTimeout(const Reply& reply) const;
  void LeaveQueue() { queue_home_.reset(); }
  // The participants of the latest attempt may keep their locks for a while.
  void RecordFailure();
  // Returns true if the latest attempt has validated its reads. The next one locks them.
  bool StopValidatingReads();
  bool MayOwnLock(const ConflictBody& owner) const;

  // Returns the number of earlier conflicts.
  uint32_t CountConflict() { return conflict_count_++; }
  bool has_conflicted() const { return conflict_count_ > 0; }
  // Returns true if the next attempt goes to the home of `owner`.
  bool TryFollowOwner(const ConflictBody& owner, BucketId conflict_bucket);
  // True if the call keeps meeting the locks of other queues than its own.
  bool IsBetweenQueues() const;
  // Returns true if `owner` may be another send of the token, so that a further attempt is needed.
  bool TryJoinOtherSend(const ConflictBody& owner);

 private:
  // Returns false if the hottest key is too hot for a one-round commit.
  bool ChooseHomeByKeys();
  // Chooses a bucket without any of the keys. Returns false if there is none.
  bool ChooseUnusedHome();
  ExecuteMode ChooseExecuteMode() const;
  bool MayBeHome(BucketId bucket) const;
  bool MayQueueAt(BucketId home) const;

  CallContext& context_;
  const CallOptions& options_;
  const Call& call_;
  std::span<const Operation> operations_;
  std::span<const BucketId> buckets_;
  size_t guard_count_ = 0;

  BucketId home_ = 0;
  bool is_two_phase_ = false;
  bool has_reservation_ = false;
  bool has_hot_home_ = false;
  bool validates_reads_ = options_.validates_reads && options_.token.empty();
  uint32_t conflict_count_ = 0;
  std::optional<BucketId> fixed_home_;  // Where a failure or conflict must recur to be final.
  std::optional<BucketId> queue_home_;  // Orders this call and those that it has conflicted with.
  std::set<BucketId> failed_homes_;     // See RecordFailure.

  std::string body_;
  MemoryAccount body_account_{context_.runtime.memory_pool()};
  Time submit_time_{};
  WriteRequest request_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_COORDINATED_COMMIT_H_
