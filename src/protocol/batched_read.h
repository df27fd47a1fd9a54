// The bodies of RequestKind::kReadBuckets and of its reply. See journal/multi-key-reads.md.
#ifndef PAIRKV_PROTOCOL_BATCHED_READ_H_
#define PAIRKV_PROTOCOL_BATCHED_READ_H_

#include <string_view>

#include "protocol/client_messages.h"

namespace pairkv {

// The request's body is these, concatenated without a count. With `operations`, the item is a read
// of one key at the primary, as with ExecuteMode::kUnconfirmed. Without, it asks the backup to
// confirm the epoch, which makes such a read linearizable.
struct BatchedReadItem {
  BucketId bucket = 0;
  Epoch epoch = 0;
  std::string_view operations;
  PAIRKV_FIELDS(bucket, epoch, operations)
};

// The reply is kOk if the node has the role of every item in its epoch. Its body then has one of
// these for each item with an operation. The fields are those of a Reply with the code kOk.
struct BatchedReadResult {
  uint32_t settled_distance = 0;
  uint64_t read_stamp = 0;
  std::string_view body;  // Empty if the read needs a request of its own.
  PAIRKV_FIELDS(settled_distance, read_stamp, body)
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_BATCHED_READ_H_
