// One call for the groups of several connections. See journal/pipelines-on-hot-keys.md.
#ifndef PAIRKV_RESP_SHARED_TRANSACTION_H_
#define PAIRKV_RESP_SHARED_TRANSACTION_H_

#include <vector>

#include "absl/container/flat_hash_set.h"
#include "resp/group_keys.h"

namespace pairkv::resp {

// The members share one outcome and its delay, which a write must never wait for unless it has a
// key of the other. So only groups that would all have to wait for each other share a transaction.
class SharedTransaction {
 public:
  // If `is_shared`, a failure may be due to another member.
  using ResultCallback = absl::AnyInvocable<void(Result result, bool is_shared)>;

  bool empty() const { return members_.empty(); }
  bool HasAnyKey(const GroupKeys& keys) const;
  bool CanAddGroup(const GroupKeys& keys, Duration timeout, size_t bucket_count) const;
  void AddGroup(const GroupKeys& keys, std::vector<Operation> operations, CallOptions options,
                ResultCallback done);

  const std::vector<GroupKey>& keys_to_claim() const { return keys_to_claim_; }
  BucketId home() const { return home_; }
  std::vector<Operation> TakeOperations() { return std::move(operations_); }
  const CallOptions& options() const { return options_; }
  // Gives each member its part of `result`. A failed operation of another member is kConflict.
  void DistributeResult(Result result);

 private:
  struct Member {
    size_t operation_count = 0;
    ResultCallback done;
    GroupKeys::KeyHashes first_key_hashes;
    size_t key_count = 0;  // In `keys_to_claim_`.
  };

  // Returns the hashes of the keys that each member claims.
  const std::vector<absl::flat_hash_set<uint64_t>>& IndexKeys() const;

  absl::InlinedVector<Member, 1> members_;
  std::vector<GroupKey> keys_to_claim_;
  // Filled on demand, since most transactions never meet a second group.
  mutable std::vector<absl::flat_hash_set<uint64_t>> key_hashes_by_member_;
  mutable size_t indexed_key_count_ = 0;
  BucketId home_ = kNoHome;
  std::vector<Operation> operations_;
  size_t call_operation_count_ = 0;
  size_t byte_count_ = 0;
  CallOptions options_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_SHARED_TRANSACTION_H_
