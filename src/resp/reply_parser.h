// The client side of RESP2 and RESP3, for benchmarks and tests.
#ifndef PAIRKV_RESP_REPLY_PARSER_H_
#define PAIRKV_RESP_REPLY_PARSER_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/types/span.h"
#include "common/byte_buffer.h"

namespace pairkv::resp {

struct Value {
  enum class Type : uint8_t { kNull, kStatus, kError, kInteger, kString, kArray };
  Type type = Type::kNull;
  std::string text;             // kStatus, kError (without the '-') and kString.
  int64_t integer = 0;          // kInteger.
  std::vector<Value> elements;  // kArray. A RESP3 map is an array of keys and values.
};

// Appends a command, such as {"SET", key, value}.
void EncodeCommand(absl::Span<const std::string_view> arguments, ByteBuffer& output);

// Parses the first reply of `input` into `reply`. Returns its size in bytes, or 0 if it is
// incomplete.
absl::StatusOr<size_t> ParseReply(std::string_view input, Value& reply);

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_REPLY_PARSER_H_
