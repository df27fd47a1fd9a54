// The public interface of scripts.
#include <algorithm>
#include <array>
#include <iterator>

#include "pairkv/client.h"
#include "protocol/script_reply.h"
#include "protocol/script_request.h"

namespace pairkv {
namespace {

// The types of RESP3 become those that replace them in RESP2.
bool ReadScriptReply(Decoder& decoder, int depth, ScriptReply& reply) {
  using enum ScriptReply::Type;
  static constexpr std::array kTypes = {kNil,   kInteger, kInteger, kArray, kArray,
                                        kArray, kString,  kStatus,  kError, kString};
  static_assert(kTypes.size() == static_cast<size_t>(ScriptReplyType::kMax) + 1);
  ScriptReplyItem item;
  if (depth > kMaxScriptReplyDepth || !decoder.Read(item) || item.type > ScriptReplyType::kMax) {
    return false;
  }
  reply.type = kTypes[static_cast<size_t>(item.type)];
  reply.text = item.text;
  if (reply.type == kInteger) reply.integer = item.number;
  if (reply.type != kArray) return true;
  const uint64_t element_count =
      static_cast<uint64_t>(item.number) * (item.type == ScriptReplyType::kMap ? 2 : 1);
  while (reply.elements.size() < element_count) {
    if (!ReadScriptReply(decoder, depth + 1, reply.elements.emplace_back())) return false;
  }
  return true;
}

}  // namespace

Transaction& Transaction::RunScript(std::string_view source, std::vector<std::string> keys,
                                    const std::vector<std::string>& arguments,
                                    ScriptAccess access) {
  std::ranges::move(BuildScriptOperations(source, std::move(keys), arguments, access),
                    std::back_inserter(operations_));
  return *this;
}

ScriptReply ParseScriptReply(const Result& result) {
  std::string_view input;
  if (result.error == ErrorCode::kScriptFailed) input = result.current.value;
  if (!result.results.empty()) input = result.results.back().value;
  Decoder decoder(input);
  if (ScriptReply reply; ReadScriptReply(decoder, 0, reply)) return reply;
  return {.type = ScriptReply::Type::kError,
          .text = std::string(result.error != ErrorCode::kNone ? GetErrorName(result.error)
                                                               : GetOutcomeName(result.outcome))};
}

}  // namespace pairkv
