// Splits a transaction by bucket, and joins the results of its parts.
#ifndef PAIRKV_PROTOCOL_BUCKET_GROUPS_H_
#define PAIRKV_PROTOCOL_BUCKET_GROUPS_H_

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "protocol/client_messages.h"

namespace pairkv {

// The indexes of a transaction's operations, grouped by bucket. A group has the members `bucket`,
// `begin` and `end`; the last two are positions in the order.
using OperationOrder = absl::InlinedVector<uint32_t, 8>;

// `buckets` has the bucket of each operation. Appends the groups to `groups`, sorted by bucket.
void GroupByBucket(std::span<const BucketId> buckets, OperationOrder& order, auto& groups) {
  order.resize(buckets.size());
  std::iota(order.begin(), order.end(), 0);
  std::sort(order.begin(), order.end(), [&](uint32_t left, uint32_t right) {
    return std::pair(buckets[left], left) < std::pair(buckets[right], right);
  });
  for (uint32_t position = 0; position < buckets.size(); ++position) {
    const BucketId bucket = buckets[order[position]];
    if (groups.empty() || groups.back().bucket != bucket) {
      groups.push_back({.bucket = bucket, .begin = position});
    }
    groups.back().end = position + 1;
  }
}

// Appends the results of all operations to `output`; `get_results` returns those of one group, and
// `adjust_result` may change that of one operation index. Returns false if they are malformed or
// too large.
bool MergeGroupResults(const OperationOrder& order, const auto& groups, const auto& get_results,
                       const auto& adjust_result, ByteBuffer& output) {
  absl::InlinedVector<ResultView, 8> results(order.size());
  size_t byte_count = 0;
  for (const auto& group : groups) {
    Decoder decoder(get_results(group));
    byte_count += decoder.remaining().size();
    for (uint32_t position = group.begin; position < group.end; ++position) {
      if (!decoder.Read(results[order[position]])) return false;
      adjust_result(order[position], results[order[position]]);
    }
  }
  if (byte_count > kMaxResultBytes) return false;
  output.Reserve(byte_count);
  for (const ResultView& result : results) Encoder(output).Write(result);
  return true;
}

// Returns the results of a transaction, or none if `bucket_results` do not match `result_sources`.
// See PrepareOperations.
inline std::string JoinResults(std::string_view result_sources,
                               std::vector<Decoder> bucket_results) {
  ByteBuffer output;
  for (const char source : result_sources) {
    const auto index = static_cast<uint8_t>(source);
    ResultView result;
    if (index >= bucket_results.size() || !bucket_results[index].Read(result)) return {};
    Encoder(output).Write(result);
  }
  return std::string(output.view());
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_BUCKET_GROUPS_H_
