#include "client/token_group_call.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "client/operation_codec.h"
#include "common/check.h"
#include "protocol/keys.h"
#include "protocol/operation_traits.h"
#include "protocol/token_record.h"

namespace pairkv {
namespace {

void SetBit(std::string& bitmap, size_t index) {
  if (index / 8 >= bitmap.size()) bitmap.resize(index / 8 + 1);
  bitmap[index / 8] = static_cast<char>(static_cast<uint8_t>(bitmap[index / 8]) | 1U << index % 8);
}

// Prefers the pair of `token`, so that the failure of an unrelated pair cannot affect the group.
std::string GenerateGroupKey(CallContext& context, std::string_view token) {
  constexpr uint64_t kMaxCandidateCount = 1024;
  const auto& map = context.dispatcher.map();
  const uint64_t prefix = context.runtime.GenerateRandom();
  const uint64_t suffix = context.runtime.GenerateRandom();
  const auto make_key = [&](uint64_t offset) {
    return MakeTokenKey(fmt::format("{:016x}{:016x}", prefix, suffix + offset));
  };
  if (map.bucket_count() == 0) return make_key(0);
  const auto get_pair = [&](std::string_view key) -> std::pair<NodeId, NodeId> {
    const Route& route = map.GetRoute(ComputeBucket(key, map.bucket_count()));
    return std::minmax(route.primary.node, route.backup.node);
  };
  const std::pair<NodeId, NodeId> token_pair = get_pair(MakeTokenKey(token));
  for (uint64_t offset = 0; offset < kMaxCandidateCount; ++offset) {
    if (std::string key = make_key(offset); get_pair(key) == token_pair) return key;
  }
  return make_key(0);
}

}  // namespace

bool TokenGroupCall::Validate() {
  PAIRKV_CHECK(options().single_attempt, "blocks with tokens must be sent again separately");
  if (!WriteCall::Validate()) return false;
  const auto has_expiring_send = [this](const TokenBlock& block) {
    return !TokenIssue::FromOptions(block.options).IsValid() ||
           context().unknown_sends.FindExpiringSend(
               block.token, context().GetTokenTtlMs(block.options), deadline()) != nullptr;
  };
  if (context().stalls.HasRecentStall(std::max(options().age, options().max_age)) ||
      options().age >= context().GetMaxTokenDelay() ||
      std::ranges::any_of(options().token_blocks, has_expiring_send)) {
    Abort(ErrorCode::kNone);
    return false;
  }
  int64_t retention_ms = 0;
  const std::string group_key = GenerateGroupKey(context(), options().token_blocks.front().token);
  const size_t guard_count = GetGuardCount();
  std::vector<Operation> guarded;
  guarded.reserve(guard_count + operations().size());
  std::string bitmap((guard_count + operations().size() + 7) / 8, '\0');
  absl::flat_hash_map<std::string_view, size_t> last_write_indexes;
  for (size_t index = 0; index < operations().size(); ++index) {
    if (IsWrite(operations()[index].code)) last_write_indexes[operations()[index].key] = index;
  }
  std::string overwritten_bitmap;
  size_t stored_count = 1;  // The header.
  for (const TokenBlock& block : options().token_blocks) {
    const std::string key = MakeTokenKey(block.token);
    retention_ms = std::max(retention_ms, context().GetTokenTtlMs(block.options));
    guarded.push_back({.code = OpCode::kCheckAbsent, .key = key});
    guarded.push_back(
        {.code = OpCode::kSet,
         .key = key,
         .field = EncodeToString(TokenRequest{TokenIssue::FromOptions(block.options)}),
         .value = EncodeToString(ComputeDigest(block), kGroupReferenceTag, group_key, stored_count),
         .number = context().GetTokenTtlMs(block.options)});
    for (size_t offset = 0; offset < block.operation_count; ++offset) {
      const size_t index = block.first_index + offset;
      SetBit(bitmap, guard_count + index);
      if (last_write_indexes[operations()[index].key] >=
          block.first_index + block.operation_count) {
        SetBit(overwritten_bitmap, stored_count + offset);
      }
    }
    stored_count += block.operation_count;
  }
  // It expires by another clock than the tokens. Without it, their replays get kUnknown.
  const int64_t group_retention_ms = retention_ms + std::max<int64_t>(retention_ms / 10, 1000);
  guarded.push_back(
      {OpCode::kStoreSelectedResults, 0, group_key, std::move(bitmap),
       EncodeToString(ResultView{.version = kImpossibleVersion, .value = overwritten_bitmap}),
       group_retention_ms});
  std::ranges::move(operations(), std::back_inserter(guarded));
  operations() = std::move(guarded);
  set_guard_count(guard_count);
  return true;
}

uint64_t TokenGroupCall::ComputeDigest(const TokenBlock& block) const {
  ByteBuffer& buffer = context().encode_buffer;
  Encoder encoder(buffer);
  encoder.Write(block.operation_count);
  for (size_t offset = 0; offset < block.operation_count; ++offset) {
    encoder.Write(ToView(operations().at(block.first_index + offset)));
  }
  const uint64_t digest = HashBytes(buffer.view());
  buffer.Clear();
  return digest;
}

void TokenGroupCall::EndAttempts(Result result) {
  const size_t guard_count = GetGuardCount();
  const std::vector<TokenBlock>& blocks = options().token_blocks;
  if (result.is_committed()) {
    context().CountEvent("client_token_groups");
    for (const TokenBlock& block : blocks) context().unknown_sends.RemoveToken(block.token);
    result.results.erase(result.results.begin(),
                         result.results.begin() + static_cast<ptrdiff_t>(guard_count));
  } else if (result.failed_index >= guard_count) {
    result.failed_index -= guard_count;
  } else {
    result.failed_index = blocks[std::min(result.failed_index / 2, blocks.size() - 1)].first_index;
  }
  FinishWith(std::move(result));
}

}  // namespace pairkv
