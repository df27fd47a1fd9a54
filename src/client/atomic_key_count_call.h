// Counts the keys that the cluster has at one instant. See docs/architecture.md#counting-keys.
#ifndef PAIRKV_CLIENT_ATOMIC_KEY_COUNT_CALL_H_
#define PAIRKV_CLIENT_ATOMIC_KEY_COUNT_CALL_H_

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "client/call.h"
#include "protocol/key_count_pass.h"

namespace pairkv {

// Repeats passes over all primaries until two in a row enclose no change. The result does not
// depend on the nodes' locks, which only make that happen soon.
class AtomicKeyCountCall final : public Call, private BucketRequest::Handler {
 public:
  AtomicKeyCountCall(CallContext& context, Duration timeout, ClientCore::TotalCallback done)
      : Call(context, timeout), done_(std::move(done)) {}

  void Start() override;
  void Abort(ErrorCode error) override;
  void InvokeCallback() override { done_(std::move(result_)); }

 private:
  void OnReply(const Reply& reply) override;
  void CancelRequests() override;
  void Retry() override { Start(); }

  void FinishPass();
  void RestartAfterFailure(ReplyCode code);
  void UnlockNodes();

  ClientCore::TotalCallback done_;
  absl::StatusOr<uint64_t> result_ = absl::UnavailableError("no two passes of the count agreed");
  KeyCountPassRequest request_{.call_id = context().runtime.GenerateRandom()};
  std::string body_;
  std::map<NodeId, BucketId> buckets_by_primary_;  // One of each, by which its request is routed.
  std::deque<BucketRequest> requests_;
  size_t reply_count_ = 0;
  Time pass_start_time_{};
  Duration lock_duration_{};  // Of the last lock.
  KeyCountPassReply total_;
  std::optional<KeyCountPassReply> previous_total_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_ATOMIC_KEY_COUNT_CALL_H_
