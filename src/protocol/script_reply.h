// The value that a script returns, in a form that depends on neither Lua nor a RESP version.
#ifndef PAIRKV_PROTOCOL_SCRIPT_REPLY_H_
#define PAIRKV_PROTOCOL_SCRIPT_REPLY_H_

#include <cstdint>
#include <string_view>

#include "common/codec.h"

namespace pairkv {

// The numeric values are part of the wire format and of token records.
enum class ScriptReplyType : uint8_t {
  kNull,
  kInteger,  // number.
  kBoolean,  // number: 0 or 1. Only after redis.setresp(3).
  kArray,    // number: the count of the elements that follow.
  kSet,      // As kArray.
  kMap,      // number: the count of the pairs of a key and its value that follow.
  kString,   // text.
  kStatus,   // text.
  kError,    // text, which starts with a code such as "ERR". It may contain line breaks.
  kDouble,   // text, as in RESP3.
  kMax = kDouble,
};

// A reply is a sequence of these in depth-first order, concatenated without a count.
struct ScriptReplyItem {
  ScriptReplyType type = ScriptReplyType::kNull;
  int64_t number = 0;
  std::string_view text;
  PAIRKV_FIELDS(type, number)
  PAIRKV_FIELDS_IF(type >= ScriptReplyType::kString, text)
};

inline constexpr int kMaxScriptReplyDepth = 64;

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_SCRIPT_REPLY_H_
