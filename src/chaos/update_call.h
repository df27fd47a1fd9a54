// The calls of one Client::Update: an unconfirmed read of each key, then attempts to commit.
#ifndef PAIRKV_CHAOS_UPDATE_CALL_H_
#define PAIRKV_CHAOS_UPDATE_CALL_H_

#include <string>
#include <vector>

#include "chaos/transaction_generator.h"
#include "client/optimistic_update.h"

namespace pairkv {

class UpdateCall {
 public:
  explicit UpdateCall(PlannedUpdate plan);

  PlannedCall BuildNextCall();
  // Takes the result of the call from BuildNextCall. Returns true if another call follows.
  bool HandleResult(Result result);

 private:
  bool is_reading() const { return read_count_ < plan_.keys.size(); }
  std::vector<Operation> BuildChanges() const;

  const PlannedUpdate plan_;
  OptimisticUpdate update_;
  std::optional<size_t> reread_index_;  // See OptimisticUpdate::NeedsRead.
  size_t read_count_ = 0;
  size_t attempt_count_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_UPDATE_CALL_H_
