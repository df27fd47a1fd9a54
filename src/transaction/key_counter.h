// Answers the passes of atomic key counts. See protocol/key_count_pass.h.
#ifndef PAIRKV_TRANSACTION_KEY_COUNTER_H_
#define PAIRKV_TRANSACTION_KEY_COUNTER_H_

#include <vector>

#include "protocol/key_count_pass.h"
#include "transaction/transaction_context.h"

namespace pairkv {

// The requests that arrive during one round of confirmations share the next.
class KeyCounter {
 public:
  explicit KeyCounter(TransactionContext& context) : context_(context) {}

  void HandleRequest(const Caller& caller, const KeyCountPassRequest& request);

 private:
  struct Pass {
    Caller caller;
    uint64_t time_ms = 0;
    KeyCountPassReply reply;
  };

  void StartRound();
  void OnConfirmation();

  TransactionContext& context_;
  std::vector<Pass> queued_passes_;
  std::vector<Pass> running_passes_;
  size_t unconfirmed_count_ = 0;
  bool has_epoch_ended_ = false;
  Timer round_timer_{context_.node.runtime, [this] { StartRound(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_KEY_COUNTER_H_
