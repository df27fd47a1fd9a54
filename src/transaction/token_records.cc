#include "transaction/token_records.h"

#include <algorithm>
#include <utility>

#include "protocol/keys.h"
#include "protocol/operation_traits.h"
#include "protocol/token_group.h"

namespace pairkv {
namespace {

// Returns the results in the record of `group` as a replay reports them, after its header if any.
std::vector<ResultView> ListGroupResults(const OperationView& group, std::string_view results) {
  std::vector<ResultView> selected;
  ResultView header;
  if (!group.value.empty() && Decode(group.value, header)) selected.push_back(header);
  Decoder decoder(results);
  ResultView result;
  for (size_t index = 0; !decoder.empty() && decoder.Read(result); ++index) {
    if (!IsBitSet(group.field, index)) continue;
    if (result.version != 0 && MayBeOverwritten(header, selected.size())) {
      result.version = kImpossibleVersion;
    }
    selected.push_back(result);
  }
  return selected;
}

}  // namespace

bool HasTokenGroup(OperationSpan operations) {
  return operations.size() > 1 && operations[1].code == OpCode::kSet &&
         IsTokenKey(operations[1].key);
}

std::optional<std::vector<TokenReplacement>> BuildTokenRecords(OperationSpan operations,
                                                               std::string_view results,
                                                               size_t bucket_count) {
  const auto group =
      std::ranges::find(operations, OpCode::kStoreSelectedResults, &OperationView::code);
  std::vector<ResultView> selected = ListGroupResults(*group, results);
  std::vector<TokenReplacement> records;
  size_t byte_count = 0;
  // Each token has a check and a write. Its results end where those of the next token begin.
  for (auto end = group; end != operations.begin(); end -= 2) {
    const OperationView& reference = *(end - 1);
    uint64_t digest = 0;
    Outcome tag{};
    std::string_view group_key;
    size_t first_index = 0;
    Decoder(reference.value).Read(digest, tag, group_key, first_index);
    // A replay skips the results of the two guard operations.
    std::string value = EncodeToString(digest, Outcome::kCommitted, ResultView{}, ResultView{});
    for (size_t index = first_index; index < selected.size(); ++index) {
      if (value.size() + selected[index].value.size() > kUnreservedResultBytes) return std::nullopt;
      value += EncodeToString(selected[index]);
    }
    selected.resize(std::min(first_index, selected.size()));
    byte_count += reference.key.size() + value.size();
    if (byte_count > kUnreservedResultBytes) return std::nullopt;
    records.push_back({ComputeBucket(reference.key, bucket_count), std::string(reference.key),
                       HashBytes(reference.value), std::move(value)});
  }
  std::ranges::stable_sort(records, {}, &TokenReplacement::bucket);
  return records;
}

std::span<const TokenReplacement> FindTokenRecords(std::span<const TokenReplacement> records,
                                                   BucketId bucket) {
  return {std::ranges::lower_bound(records, bucket, {}, &TokenReplacement::bucket),
          std::ranges::upper_bound(records, bucket, {}, &TokenReplacement::bucket)};
}

void AppendTokenRecords(Replicator& replicator, Bucket& bucket,
                        std::span<const TokenReplacement> records, Urgency urgency) {
  ByteBuffer puts;
  for (const TokenReplacement& record : records) {
    const RecordView stored = bucket.state.table().Find(record.key);
    if (HashBytes(stored.value) != record.reference_hash) continue;
    Encoder(puts).Write(
        Mutation{MutationType::kPut, record.key, {}, record.value, stored.expiry_ms});
  }
  if (!puts.empty()) replicator.Append(bucket, WriteEntry{puts.view()}, urgency);
}

}  // namespace pairkv
