#include "client/token.h"

#include <algorithm>

#include "client/operation_codec.h"
#include "protocol/keys.h"

namespace pairkv {

Token::Token(std::string_view token, std::string_view payload, Duration retention)
    : key_(MakeTokenKey(token)),
      digest_(HashBytes(payload)),
      retention_ms_(std::max<int64_t>(ToMilliseconds(retention), 1)) {}

void Token::EncodeGuard(Encoder& encoder) const {
  const std::string header = EncodeToString(digest_, Outcome::kCommitted);
  encoder.Write(OperationView{.code = OpCode::kCheckAbsent, .key = key_},
                OperationView{OpCode::kStoreResults, 0, key_, {}, header, retention_ms_});
}

std::string Token::EncodeSeal(const Result& failure) const {
  const OperationResult& current = failure.current;
  const std::string record =
      EncodeToString(digest_, failure.outcome, failure.error, failure.failed_index, current.found,
                     current.version, current.number, current.value);
  return EncodeToString(
      size_t{1},
      OperationView{OpCode::kSet, kIfAbsent | kReturnPrevious, key_, {}, record, retention_ms_});
}

std::optional<Token::Record> Token::DecodeRecord(std::string_view value) const {
  Decoder decoder(value);
  uint64_t digest = 0;
  Result result;
  if (!decoder.Read(digest, result.outcome)) return std::nullopt;
  if (digest != digest_) return Record{.failure = MakeInvalidResult(ErrorCode::kTokenReused)};
  if (result.outcome == Outcome::kCommitted) return Record{.results = decoder.remaining()};
  OperationResult& current = result.current;
  if (!Decode(decoder.remaining(), result.error, result.failed_index, current.found,
              current.version, current.number, current.value)) {
    return std::nullopt;
  }
  return Record{.failure = std::move(result)};
}

}  // namespace pairkv
