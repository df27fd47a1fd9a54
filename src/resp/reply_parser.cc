#include "resp/reply_parser.h"

#include "absl/strings/numbers.h"
#include "resp/reply_writer.h"

namespace pairkv::resp {
namespace {

constexpr int kMaxDepth = 16;

absl::StatusOr<size_t> ParseValue(std::string_view input, int depth, Value& value) {
  const size_t line_end = input.find("\r\n");
  if (line_end == std::string_view::npos) return 0;
  if (line_end == 0 || depth > kMaxDepth) return absl::InvalidArgumentError("malformed RESP reply");
  const char marker = input[0];
  const std::string_view line = input.substr(1, line_end - 1);
  size_t offset = line_end + 2;
  value = {};
  if (marker == '_') return offset;
  if (marker == '+' || marker == '-') {
    value.type = marker == '+' ? Value::Type::kStatus : Value::Type::kError;
    value.text = line;
    return offset;
  }

  int64_t number = 0;
  if (std::string_view(":$=*%~").find(marker) == std::string_view::npos ||
      !absl::SimpleAtoi({line.data(), line.size()}, &number)) {
    return absl::InvalidArgumentError("malformed RESP reply header");
  }
  if (marker == ':') {
    value.type = Value::Type::kInteger;
    value.integer = number;
    return offset;
  }
  if (number < 0) return offset;
  const auto length = static_cast<size_t>(number);
  if (marker == '$' || marker == '=') {
    if (input.size() - offset < length + 2) return 0;
    value.type = Value::Type::kString;
    value.text = input.substr(offset, length);
    return offset + length + 2;
  }

  value.type = Value::Type::kArray;
  const size_t element_count = marker == '%' ? 2 * length : length;
  while (value.elements.size() < element_count) {
    absl::StatusOr<size_t> size =
        ParseValue(input.substr(offset), depth + 1, value.elements.emplace_back());
    if (!size.ok() || *size == 0) return size;
    offset += *size;
  }
  return offset;
}

}  // namespace

void EncodeCommand(absl::Span<const std::string_view> arguments, ByteBuffer& output) {
  ReplyWriter writer(output, Protocol::kResp2);
  writer.WriteArrayHeader(arguments.size());
  for (const std::string_view argument : arguments) writer.WriteString(argument);
}

absl::StatusOr<size_t> ParseReply(std::string_view input, Value& reply) {
  return ParseValue(input, 0, reply);
}

}  // namespace pairkv::resp
