#include "protocol/legacy_messages.h"

#include <algorithm>
#include <array>

namespace pairkv {
namespace {

struct LegacyKind {
  RequestKind kind;
  ExecuteMode mode = ExecuteMode::kPlain;
  bool operator==(const LegacyKind&) const = default;
};

// Indexed by LegacyRequest::kind.
constexpr auto kLegacyKinds = std::to_array<LegacyKind>({
    {RequestKind::kExecute},
    {RequestKind::kResolve},
    {RequestKind::kScanKeys},
    {RequestKind::kScanKeys},  // kLegacyCountKeys
    {RequestKind::kVerify},
    {RequestKind::kExecute, ExecuteMode::kRetriesFailedCheck},
    {RequestKind::kExecute, ExecuteMode::kUnlocksReads},
    {RequestKind::kExecute, ExecuteMode::kUnconfirmed},
    {RequestKind::kReadBuckets},  // kLegacyConfirmEpoch
    {RequestKind::kPrepare},
    {RequestKind::kFinish},
    {RequestKind::kExecute, ExecuteMode::kUnlocksReads},
    {RequestKind::kReadBuckets},
    {RequestKind::kExecute, ExecuteMode::kFollowsConflict},
    {RequestKind::kCountNodeKeys},
});
constexpr uint8_t kLegacyCountKeys = 3;
constexpr uint8_t kLegacyConfirmEpoch = 8;

}  // namespace

LegacyRequest ConvertToLegacy(const Request& request) {
  const ExecuteMode mode =
      request.kind == RequestKind::kPrepare ? ExecuteMode::kPlain : request.mode;
  const auto index =
      std::ranges::find(kLegacyKinds, LegacyKind{request.kind, mode}) - kLegacyKinds.begin();
  const bool is_count = request.kind == RequestKind::kScanKeys && request.body.empty();
  return {request.id, is_count ? kLegacyCountKeys : static_cast<uint8_t>(index), request.bucket,
          request.epoch, request.body};
}

bool DecodeLegacyRequest(std::string_view payload, Request& request) {
  LegacyRequest legacy;
  if (!Decode(payload, legacy) || legacy.kind >= kLegacyKinds.size()) return false;
  const auto [kind, mode] = kLegacyKinds[legacy.kind];
  request = {legacy.id, kind, legacy.bucket, legacy.epoch, legacy.body, mode};
  if (legacy.kind == kLegacyConfirmEpoch) {
    // Its bucket, its epoch and its empty body are the encoding of a BatchedReadItem.
    Decoder decoder(payload);
    decoder.Read(legacy.id, legacy.kind);
    request.body = decoder.remaining();
  }
  return true;
}

}  // namespace pairkv
