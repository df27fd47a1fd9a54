// What a script has returned. See docs/scripts.md.
#ifndef PAIRKV_SCRIPT_REPLY_H_
#define PAIRKV_SCRIPT_REPLY_H_

#include <cstdint>
#include <string>
#include <vector>

#include "pairkv/operation.h"

namespace pairkv {

// The types are those that a Redis client would receive.
struct ScriptReply {
  enum class Type : uint8_t { kNil, kInteger, kString, kStatus, kError, kArray };

  Type type = Type::kNil;
  int64_t integer = 0;
  std::string text;  // Of a string, a status or an error.
  std::vector<ScriptReply> elements;

  bool operator==(const ScriptReply&) const = default;
};

// `result` is that of a Transaction::RunScript. Unless it is committed, the reply is an error with
// the script's own message, or else with the name of the error or the outcome.
ScriptReply ParseScriptReply(const Result& result);

}  // namespace pairkv

#endif  // PAIRKV_SCRIPT_REPLY_H_
