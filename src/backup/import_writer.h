// Writes imported keys into a cluster, which may be serving other clients.
#ifndef PAIRKV_BACKUP_IMPORT_WRITER_H_
#define PAIRKV_BACKUP_IMPORT_WRITER_H_

#include <deque>
#include <vector>

#include "backup/import_spool.h"
#include "client/client_core.h"

namespace pairkv {

class ImportWriter {
 public:
  using DoneCallback = absl::AnyInvocable<void(absl::Status)>;

  // `client` has a map. A transaction that is refused is repeated for up to `timeout`.
  // With `replaces_hashes`, each hash takes a transaction of its own. That is slower, but a node at
  // its memory limit accepts it if the hash does not grow.
  ImportWriter(Runtime& runtime, ClientCore& client, Duration timeout, bool replaces_hashes = false)
      : runtime_(runtime), client_(client), timeout_(timeout), replaces_hashes_(replaces_hashes) {}

  // Replaces the value of each of `keys`. Of two equal keys the later one wins.
  // After a failure it waits for the running transactions, and starts no others.
  void WriteKeys(std::vector<ImportedKey> keys, DoneCallback done);
  size_t replaced_key_count() const { return replaced_key_count_; }

 private:
  struct Batch {
    std::vector<Operation> operations;
    size_t byte_count = 0;
  };
  using BucketBatches = std::deque<Batch>;  // They run one after another.

  void AddKey(ImportedKey key, BucketBatches& batches) const;
  // Starts the first of `batches`, or else moves on to the next bucket.
  void WriteNextBatch(BucketBatches* batches);
  void WriteBatch(BucketBatches& batches, Time deadline);

  Runtime& runtime_;
  ClientCore& client_;
  Duration timeout_;
  bool replaces_hashes_;
  std::vector<BucketBatches> buckets_;
  size_t next_bucket_index_ = 0;
  size_t running_count_ = 0;
  size_t replaced_key_count_ = 0;
  absl::Status status_;
  DoneCallback done_;
};

}  // namespace pairkv

#endif  // PAIRKV_BACKUP_IMPORT_WRITER_H_
