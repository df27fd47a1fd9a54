// Loads what a run of received frames will touch into the cache, before they are handled.
#ifndef PAIRKV_NODE_PREFETCHER_H_
#define PAIRKV_NODE_PREFETCHER_H_

#include <string_view>
#include <vector>

#include "protocol/channel.h"
#include "replication/bucket_table.h"
#include "transaction/transaction_layer.h"

namespace pairkv {

// Each frame starts a chain of dependent cache misses, such as the pointer to the bucket, the
// bucket, the table's slot and the record. Walking all chains one step at a time overlaps the
// misses: a step reads only what the previous step has requested. It changes nothing, and ignores
// malformed frames. See journal/cache-misses.md.
class Prefetcher final : public FramePreviewer {
 public:
  // `transactions` may be constructed later.
  Prefetcher(const BucketTable& buckets, const ClusterMap& map,
             const TransactionLayer& transactions)
      : buckets_(buckets), map_(map), transactions_(transactions) {}

  void AddFrame(MessageType type, std::string_view payload) override;
  bool IsFull() const override;
  void Finish() override;
  // See Backup::PrefetchCallback.
  void PrefetchBatchItems(std::string_view items);

 private:
  // What a frame reads outside of the Bucket object.
  enum BucketPart : unsigned {
    kOnlyEpochs = 0,  // Nothing, and of the object only its epochs and its position.
    kLocks = 1,       // Without another bit, the frame is a read.
    kPreparedWrites = 2,
    kOutcomes = 4,
    kResultLog = 8,
  };
  struct BucketLookup {
    BucketId bucket = 0;
    unsigned parts = 0;  // A set of BucketPart bits.
  };
  struct KeyLookup {
    BucketId bucket = 0;
    std::string_view key;
    const RecordSet* records = nullptr;
    uint64_t hash = 0;
  };
  struct AttemptLookup {
    BucketId bucket = 0;
    AttemptId attempt;
  };

  // The first step.
  void AddRequest(const Request& request);
  void AddDecision(const Decision& decision);
  void AddDecisionAck(const DecisionAck& ack);
  void AddPreparedWrite(BucketId bucket, const AttemptId& attempt);
  void AddOperations(BucketId bucket, std::string_view operations, bool is_prepare);
  void AddBatchedReads(std::string_view items);
  void AddVote(const AttemptId& id);
  void AddBatchItems(std::string_view items);
  void AddEntry(BucketId bucket, std::string_view entry);
  void AddBucket(BucketId bucket, unsigned parts);
  void AddKey(BucketId bucket, std::string_view key);

  // The later steps, in order.
  void PrefetchBuckets() const;
  void PrefetchAttempts();
  void PrefetchBucketParts();
  void PrefetchTransactions() const;
  void PrefetchHomeOperations();
  void PrefetchPreparedEntries();
  void HashKeys();
  void PrefetchSlotsAndResultLogs();
  void PrefetchRecords();
  void PrefetchValues();

  const BucketTable& buckets_;
  const ClusterMap& map_;
  const TransactionLayer& transactions_;
  std::vector<BucketLookup> bucket_lookups_;
  std::vector<KeyLookup> key_lookups_;
  std::vector<const Record*> records_;
  std::vector<const ResultLog*> result_logs_;
  std::vector<const ChangeLog*> change_logs_;
  std::vector<uint64_t> voted_rounds_;  // By AttemptId::sequence.
  std::vector<const Attempt*> voted_attempts_;
  std::vector<AttemptLookup> prepared_lookups_;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_PREFETCHER_H_
