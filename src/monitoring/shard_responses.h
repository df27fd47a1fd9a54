// Combines the HTTP responses of the shards of one `pairkv node`.
#ifndef PAIRKV_MONITORING_SHARD_RESPONSES_H_
#define PAIRKV_MONITORING_SHARD_RESPONSES_H_

#include <optional>
#include <vector>

#include "monitoring/http_server.h"

namespace pairkv {

// By shard index, with nullopt for a shard that has not answered.
using ShardResponses = std::vector<std::optional<HttpResponse>>;

// Passes if every shard does, and otherwise names those that do not.
HttpResponse MergeShardProbes(const ShardResponses& responses);
// Adds the label `shard` to each sample. A shard without a response has only `pairkv_ready` 0.
HttpResponse MergeShardMetrics(const ShardResponses& responses);

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_SHARD_RESPONSES_H_
