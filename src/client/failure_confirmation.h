// Proves that an operation failed while the earlier version checks of its transaction held.
//
// A participant that fails takes no lock, and a ProvisionalVersion in another bucket may have taken
// effect only afterwards. All other parts held together at the home's decision. So the failure was
// true at that time if the participant repeats it later, with the same versions.
#ifndef PAIRKV_CLIENT_FAILURE_CONFIRMATION_H_
#define PAIRKV_CLIENT_FAILURE_CONFIRMATION_H_

#include <span>
#include <string>

#include "protocol/client_messages.h"

namespace pairkv {

class FailureConfirmation {
 public:
  // `operations` end with the one that has failed, and `buckets` has the bucket of each.
  FailureConfirmation(std::span<const Operation> operations, std::span<const BucketId> buckets,
                      Result failure);

  // A request for the failed bucket, which never applies.
  const std::string& body() const { return body_; }
  const Result& failure() const { return failure_; }
  bool IsConfirmedBy(const Reply& reply) const;

 private:
  const Result failure_;
  std::string body_;
  size_t failed_index_ = 0;  // In `body_`.
  // The transaction has written the failed key, whose version then differs in each evaluation.
  bool is_key_written_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_CLIENT_FAILURE_CONFIRMATION_H_
