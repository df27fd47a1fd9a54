// Gives each token of a merged transaction its own results, so that its replay needs one bucket.
//
// The request stores references to a common record; see client/token_group_call.h. From format 4
// on, the home's decision has a complete record for each token, which replaces the reference
// directly after the commit. A reference remains only if the decision is lost, or applied by a
// backup.
#ifndef PAIRKV_TRANSACTION_TOKEN_RECORDS_H_
#define PAIRKV_TRANSACTION_TOKEN_RECORDS_H_

#include <optional>
#include <span>
#include <vector>

#include "replication/replicator.h"
#include "store/evaluator.h"

namespace pairkv {

// `operations` have passed ValidateRequest.
bool HasTokenGroup(OperationSpan operations);

// Requires HasTokenGroup. `results` are those of all `operations`. Returns the records sorted by
// bucket, or nullopt if they exceed kUnreservedResultBytes.
std::optional<std::vector<TokenReplacement>> BuildTokenRecords(OperationSpan operations,
                                                               std::string_view results,
                                                               size_t bucket_count);

// Returns those of the sorted `records` that belong to `bucket`.
std::span<const TokenReplacement> FindTokenRecords(std::span<const TokenReplacement> records,
                                                   BucketId bucket);

// Follows the entry that has stored the references. The tokens keep their expiry times.
void AppendTokenRecords(Replicator& replicator, Bucket& bucket,
                        std::span<const TokenReplacement> records, Urgency urgency);

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_TOKEN_RECORDS_H_
