// The values that the uncommitted writes of hot keys have replaced. See journal/reservations.md.
#ifndef PAIRKV_TRANSACTION_COMMITTED_VALUES_H_
#define PAIRKV_TRANSACTION_COMMITTED_VALUES_H_

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "absl/container/node_hash_map.h"
#include "absl/functional/function_ref.h"
#include "replication/replicator.h"
#include "transaction/key_hash.h"

namespace pairkv {

// A hot key nearly always has an uncommitted write. Nobody can learn that this write or any later
// entry of its bucket has taken effect until it commits, so until then a read may precede it.
class CommittedValues {
 public:
  struct Value {
    LogIndex version = 0;
    std::string bytes;
  };

  explicit CommittedValues(Replicator& replicator) : replicator_(replicator) {}

  // Calls `append_write`, and keeps the earlier value of `key` until that entry has committed. The
  // caller waits for the commit only afterwards.
  void KeepValueDuringWrite(Bucket& bucket, std::string_view key,
                            absl::FunctionRef<void()> append_write);
  // Returns the last committed value of `key`, or null if it was not kept.
  const Value* FindValue(const Bucket& bucket, std::string_view key) const;

 private:
  struct Write {
    Epoch epoch = 0;
    LogIndex version = 0;  // Of the key after this write.
    // Is committed once the earlier elements of its queue are.
    std::optional<Value> replaced_value;
  };

  Replicator& replicator_;
  // Oldest first. Replicator::IsOverloaded bounds their number.
  absl::node_hash_map<std::string, std::deque<Write>, KeyHash, std::equal_to<>> writes_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_COMMITTED_VALUES_H_
