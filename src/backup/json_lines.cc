#include "backup/json_lines.h"

#include <fmt/core.h>

#include <array>
#include <bit>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "absl/strings/escaping.h"
#include "cluster/status_macros.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

using Json = nlohmann::json;

// Holds a value of kMaxValueBytes in which every byte is escaped.
constexpr size_t kMaxLineBytes = size_t{32} << 20U;
constexpr int kMaxJsonDepth = 4;

// The JSON library reports invalid UTF-8 by an exception, which is too slow for binary values.
bool IsUtf8(std::string_view bytes) {
  constexpr std::array<uint32_t, 5> kMinCodePoints = {0, 0, 0x80, 0x800, 0x10000};  // By length.
  for (size_t index = 0; index < bytes.size();) {
    const auto first = static_cast<uint8_t>(bytes[index++]);
    const auto length = static_cast<size_t>(std::countl_one(first));
    if (length == 0) continue;
    if (length == 1 || length > 4 || length - 1 > bytes.size() - index) return false;
    uint32_t code_point = first & (0x7FU >> length);
    for (size_t count = 1; count < length; ++count) {
      const auto next = static_cast<uint8_t>(bytes[index++]);
      if (std::countl_one(next) != 1) return false;
      code_point = code_point << 6U | (next & 0x3FU);
    }
    const bool is_surrogate = code_point >= 0xD800 && code_point < 0xE000;
    if (code_point < kMinCodePoints[length] || code_point > 0x10FFFF || is_surrogate) return false;
  }
  return true;
}

void AppendFields(const EncodedRecord& record, std::string& output) {
  bool has_text_names = true;
  record.VisitFields(
      [&](std::string_view name, std::string_view) { has_text_names &= IsUtf8(name); });
  char separator = has_text_names ? '{' : '[';
  record.VisitFields([&](std::string_view name, std::string_view value) {
    output += std::exchange(separator, ',');
    AppendJsonBytes(name, output += has_text_names ? "" : "[");
    AppendJsonBytes(value, output += has_text_names ? ':' : ',');
    output += has_text_names ? "" : "]";
  });
  output += has_text_names ? '}' : ']';
}

absl::StatusOr<std::string> ParseBytes(const Json& json, std::string_view name) {
  if (json.is_string()) return json.get<std::string>();
  if (std::string bytes; json.is_object() && json.size() == 1 && json.contains("base64") &&
                         json["base64"].is_string() &&
                         absl::Base64Unescape(json["base64"].get<std::string>(), &bytes)) {
    return bytes;
  }
  return absl::InvalidArgumentError(
      fmt::format(R"({} must be a string, or {{"base64": "..."}} with valid base64)", name));
}

absl::Status ParseFields(const Json& json, ImportedKey& key) {
  if (!json.is_structured() || json.empty()) {
    return absl::InvalidArgumentError(R"("fields" must be an object with at least one field)");
  }
  for (const auto& item : json.items()) {
    const Json& element = item.value();
    if (json.is_array() && (!element.is_array() || element.size() != 2)) {
      return absl::InvalidArgumentError(R"(an array in "fields" must hold [name, value] pairs)");
    }
    PAIRKV_TRY_VALUE(name, json.is_array() ? ParseBytes(element[0], "a field name")
                                           : absl::StatusOr<std::string>(item.key()));
    PAIRKV_TRY_VALUE(value, ParseBytes(json.is_array() ? element[1] : element, "a field value"));
    key.fields.push_back({std::move(name), std::move(value)});
  }
  return absl::OkStatus();
}

absl::StatusOr<ImportedKey> ParseKey(Json& json) {
  const bool is_hash = json.is_object() && json["type"] == "hash";
  if (!is_hash && (!json.is_object() || json["type"] != "string")) {
    return absl::InvalidArgumentError(R"(expected an object whose "type" is "string" or "hash")");
  }
  const std::set<std::string_view> names{"key", "type", is_hash ? "fields" : "value",
                                         "expires_at_ms"};
  for (const auto& item : json.items()) {
    if (names.contains(item.key())) continue;
    return absl::InvalidArgumentError(
        fmt::format("a {} has no member {}", json["type"].dump(), FormatJsonBytes(item.key())));
  }
  PAIRKV_TRY_VALUE(name, ParseBytes(json["key"], R"("key")"));
  ImportedKey key{std::move(name)};
  if (const Json& expiry = json["expires_at_ms"]; !expiry.is_null()) {
    key.expiry_ms = expiry.is_number_unsigned() ? expiry.get<uint64_t>() : 0;
    if (key.expiry_ms == 0 || key.expiry_ms > INT64_MAX) {
      return absl::InvalidArgumentError(R"("expires_at_ms" must be a positive integer)");
    }
  }
  if (is_hash) {
    PAIRKV_TRY(ParseFields(json["fields"], key));
  } else {
    PAIRKV_TRY_VALUE(value, ParseBytes(json["value"], R"("value")"));
    key.value = std::move(value);
  }
  return key;
}

// The JSON library takes a NUL byte for the end of its input, and limits the depth only through a
// callback, with which its time is quadratic.
absl::Status CheckLineStructure(std::string_view line) {
  if (const size_t offset = line.find('\0'); offset != std::string_view::npos) {
    return absl::InvalidArgumentError(fmt::format(
        "byte {} is NUL, so the file is damaged, or is UTF-16 instead of UTF-8", offset + 1));
  }
  int depth = 0;
  bool is_in_string = false;
  for (size_t index = 0; index < line.size(); ++index) {
    const char character = line[index];
    if (character == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      index += character == '\\' ? 1 : 0;
    } else if (character == ']' || character == '}') {
      --depth;
    } else if ((character == '[' || character == '{') && ++depth > kMaxJsonDepth) {
      return absl::InvalidArgumentError("invalid JSON: it is nested too deeply");
    }
  }
  return absl::OkStatus();
}

absl::Status ReadJsonLine(std::string_view line, ImportSpool& spool) {
  if (line.starts_with("\xFF\xFE") || line.starts_with("\xFE\xFF")) {
    return absl::InvalidArgumentError("the file is UTF-16; save it as UTF-8");
  }
  if (line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
  if (line.find_first_not_of(" \t\r") == std::string_view::npos) return absl::OkStatus();
  PAIRKV_TRY(CheckLineStructure(line));
  Json json;
  try {
    json = Json::parse(line);
  } catch (const Json::parse_error& error) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid JSON or UTF-8 at byte {}; expected one object on each line", error.byte));
  } catch (const std::exception& error) {
    return absl::InvalidArgumentError(fmt::format("invalid JSON: {}", error.what()));
  }
  PAIRKV_TRY_VALUE(key, ParseKey(json));
  return spool.AddKey(key);
}

}  // namespace

std::string FormatJsonBytes(std::string_view bytes) {
  std::string text;
  AppendJsonBytes(bytes, text);
  return text;
}

void AppendJsonBytes(std::string_view bytes, std::string& output) {
  if (!IsUtf8(bytes)) {
    output.append(R"({"base64":")").append(absl::Base64Escape({bytes.data(), bytes.size()})) +=
        "\"}";
    return;
  }
  output += Json(bytes).dump();
}

void AppendJsonValue(const EncodedRecord& record, std::string& output) {
  if (record.type == ValueType::kHash) {
    AppendFields(record, output += R"("type":"hash","fields":)");
  } else {
    AppendJsonBytes(record.value, output += R"("type":"string","value":)");
  }
  if (record.expiry_ms != 0) output += fmt::format(R"(,"expires_at_ms":{})", record.expiry_ms);
}

std::string FormatJsonLine(const EncodedRecord& record) {
  std::string line = R"({"key":)";
  AppendJsonBytes(UnescapeKey(record.key), line);
  AppendJsonValue(record, line += ',');
  line += "}\n";
  return line;
}

absl::Status ReadJsonLines(std::istream& input, const std::string& input_name, ImportSpool& spool) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(kMaxLineBytes);
  for (size_t line_number = 1; !input.eof(); ++line_number) {
    input.getline(buffer.get(), kMaxLineBytes);
    if (input.bad()) return absl::UnavailableError(fmt::format("cannot read {}", input_name));
    const absl::Status status =
        input.fail() && !input.eof()
            ? absl::InvalidArgumentError(fmt::format("the line exceeds {} bytes", kMaxLineBytes))
            : ReadJsonLine(
                  {buffer.get(), static_cast<size_t>(input.gcount()) - (input.eof() ? 0 : 1)},
                  spool);
    if (!status.ok()) {
      return absl::Status(status.code(), fmt::format("{}:{}: {}", input_name, line_number,
                                                     std::string(status.message())));
    }
  }
  return absl::OkStatus();
}

}  // namespace pairkv
