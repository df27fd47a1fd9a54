// Counts the keys of all buckets with one request for each node.
#ifndef PAIRKV_CLIENT_KEY_COUNT_CALL_H_
#define PAIRKV_CLIENT_KEY_COUNT_CALL_H_

#include <deque>
#include <string>

#include "client/call.h"

namespace pairkv {

// It makes one attempt. Unless the replies confirm every bucket's epoch, none of them is counted.
class KeyCountCall final : public Call, private BucketRequest::Handler {
 public:
  KeyCountCall(CallContext& context, uint64_t max_bucket_key_count,
               ClientCore::KeyCountCallback done);

  void Start() override;
  void Abort(ErrorCode error) override;
  void InvokeCallback() override { done_(std::move(total_.primaries)); }

 private:
  void OnReply(const Reply& reply) override;
  void CancelRequests() override;

  void FinishIfAnswered();

  std::string body_;
  ClientCore::KeyCountCallback done_;
  std::deque<BucketRequest> requests_;
  size_t reply_count_ = 0;
  NodeKeyCount total_;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_KEY_COUNT_CALL_H_
