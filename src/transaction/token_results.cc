#include "transaction/token_results.h"

#include <map>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "protocol/keys.h"
#include "protocol/operation_traits.h"

namespace pairkv {

std::optional<std::vector<DeferredWrite>> BuildResultWrites(OperationSpan operations,
                                                            std::string_view results,
                                                            size_t bucket_count) {
  std::vector<ResultView> views(operations.size());
  absl::flat_hash_map<std::string_view, size_t> last_write_indexes(operations.size());
  Decoder decoder(results);
  for (size_t index = 0; index < operations.size(); ++index) {
    decoder.Read(views[index]);
    if (IsWrite(operations[index].code)) last_write_indexes[operations[index].key] = index;
  }
  std::map<BucketId, std::string> mutations;
  size_t byte_count = 0;
  ByteBuffer value;
  for (const OperationView& token : operations) {
    if (token.code != OpCode::kStoreResultRange) break;
    const TokenRequest request = TokenRequest::Parse(token.field).value_or(TokenRequest());
    const size_t end_index = size_t{request.first_index} + request.operation_count;
    value.Clear();
    Encoder(value).Write(ResultView{},
                         ResultView{});  // As for the two operations of a single token.
    for (size_t index = request.first_index; index < end_index; ++index) {
      ResultView result = views[index];
      // All writes of the request share one version, which then belongs to a later value.
      if (result.version != 0 && last_write_indexes[operations[index].key] >= end_index) {
        result.version = kImpossibleVersion;
      }
      Encoder(value).Write(result);
      if (byte_count + token.key.size() + value.size() > kMaxDeferredResultBytes)
        return std::nullopt;
    }
    byte_count += token.key.size() + value.size();
    mutations[ComputeBucket(token.key, bucket_count)] +=
        EncodeToString(Mutation{MutationType::kAppend, token.key, {}, value.view()});
  }
  std::vector<DeferredWrite> writes;
  writes.reserve(mutations.size());
  for (auto& [bucket, bytes] : mutations) writes.push_back({bucket, std::move(bytes)});
  return writes;
}

}  // namespace pairkv
