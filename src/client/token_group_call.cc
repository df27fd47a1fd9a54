#include "client/token_group_call.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "client/operation_codec.h"
#include "common/check.h"
#include "protocol/keys.h"

namespace pairkv {

bool TokenGroupCall::Validate() {
  PAIRKV_CHECK(options().single_attempt, "blocks with tokens must be sent again separately");
  if (!WriteCall::Validate()) return false;
  if (context().stalls.HasRecentStall()) {
    Abort(ErrorCode::kNone);
    return false;
  }
  const int64_t retention_ms = context().GetTokenTtlMs();
  const std::string group_key = MakeTokenKey(fmt::format(
      "{:016x}{:016x}", context().runtime.GenerateRandom(), context().runtime.GenerateRandom()));
  const size_t guard_count = GetGuardCount();
  std::vector<Operation> guarded;
  guarded.reserve(guard_count + operations().size());
  std::string bitmap((guard_count + operations().size() + 7) / 8, '\0');
  size_t stored_count = 0;
  for (const TokenBlock& block : options().token_blocks) {
    const std::string key = MakeTokenKey(block.token);
    guarded.push_back({.code = OpCode::kCheckAbsent, .key = key});
    guarded.push_back(
        {.code = OpCode::kSet,
         .key = key,
         .value = EncodeToString(ComputeDigest(block), kGroupReferenceTag, group_key, stored_count),
         .number = retention_ms});
    for (size_t offset = 0; offset < block.operation_count; ++offset) {
      const size_t index = guard_count + block.first_index + offset;
      bitmap[index / 8] =
          static_cast<char>(static_cast<uint8_t>(bitmap[index / 8]) | 1U << index % 8);
    }
    stored_count += block.operation_count;
  }
  // It expires by another clock than the tokens. Without it, their replays get kUnknown.
  const int64_t group_retention_ms = retention_ms + std::max<int64_t>(retention_ms / 10, 1000);
  guarded.push_back(
      {OpCode::kStoreSelectedResults, 0, group_key, std::move(bitmap), {}, group_retention_ms});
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
