// Versions that are chosen before their write is decided. See journal/speculative-values.md.
#ifndef PAIRKV_TRANSACTION_RESERVED_VERSIONS_H_
#define PAIRKV_TRANSACTION_RESERVED_VERSIONS_H_

#include <memory>

#include "absl/container/node_hash_map.h"
#include "replication/replicator.h"
#include "store/evaluator.h"

namespace pairkv {

// A reserved version is the index of an empty entry, so a key can only get it from the write that
// holds the reservation. That write may follow entries with greater versions, as a prepared write
// does. But it has no lock, so reads of several keys need the two queries of this class.
class ReservedVersions {
 private:
  struct BucketRecord {
    size_t reservation_count = 0;
    Epoch epoch = 0;                // Of `last_write_index`.
    LogIndex last_write_index = 0;  // Of the last entry with a reserved version.
  };

 public:
  struct Reservation {
    struct Releaser {
      void operator()(BucketRecord* record) const { --record->reservation_count; }
    };
    LogIndex index = 0;
    std::unique_ptr<BucketRecord, Releaser> record;
  };

  explicit ReservedVersions(Replicator& replicator) : replicator_(replicator) {}

  Reservation ReserveVersion(Bucket& bucket);
  // `evaluation` has one kPut, and is the next entry of `bucket`. Returns it with the version of
  // `reservation`, or unchanged if the key has a later version. It is valid until the next call.
  Evaluation ApplyReservation(const Reservation& reservation, const Bucket& bucket,
                              const Evaluation& evaluation);

  // Returns true if a key of `bucket` may still change to a version below its last index.
  bool HasReservations(BucketId bucket) const;
  // Returns the least read stamp for several keys of `bucket`. The greatest of their versions does
  // not grow when another of them gets a reserved one.
  LogIndex GetMinReadStamp(const Bucket& bucket) const;

 private:
  Replicator& replicator_;
  absl::node_hash_map<BucketId, BucketRecord> records_;
  ByteBuffer mutation_;
  ByteBuffer results_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_RESERVED_VERSIONS_H_
