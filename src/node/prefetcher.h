// Loads what a run of received frames will touch into the cache, before they are handled.
#ifndef PAIRKV_NODE_PREFETCHER_H_
#define PAIRKV_NODE_PREFETCHER_H_

#include <string_view>
#include <vector>

#include "protocol/channel.h"
#include "replication/bucket_table.h"

namespace pairkv {

// A lookup is a chain of cache misses: the bucket, the table's slot, the record. Walking all chains
// one step at a time overlaps the misses. It only reads, and ignores malformed frames.
// See journal/cpu-per-operation.md.
class Prefetcher final : public FramePreviewer {
 public:
  Prefetcher(const BucketTable& buckets, const ClusterMap& map) : buckets_(buckets), map_(map) {}

  void AddFrame(MessageType type, std::string_view payload) override;
  void Finish() override;

 private:
  struct Lookup {
    const BucketState* state = nullptr;
    std::string_view key;
    bool is_write = false;
  };

  // A prepared write or an outcome, whichever the bucket has.
  struct AttemptLookup {
    const Bucket* bucket = nullptr;
    AttemptId attempt;
    bool is_outcome = false;
    const PreparedWrite* prepared = nullptr;
  };

  void AddAttempt(const Bucket* bucket, const AttemptId& attempt, bool is_outcome);
  void PrefetchAttempts();
  void AddOperations(BucketId bucket, std::string_view operations);
  void AddBatchItems(std::string_view items);
  void AddEntry(const Bucket* bucket, std::string_view entry);
  void AddLookup(const Bucket* bucket, std::string_view key, bool is_write);

  const BucketTable& buckets_;
  const ClusterMap& map_;
  std::vector<Lookup> lookups_;
  std::vector<AttemptLookup> attempt_lookups_;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_PREFETCHER_H_
