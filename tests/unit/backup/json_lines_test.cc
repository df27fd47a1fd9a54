#include "backup/json_lines.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>
#include <sstream>

#include "protocol/keys.h"

namespace pairkv {
namespace {

using testing::HasSubstr;

absl::StatusOr<std::vector<ImportedKey>> ParseText(const std::string& text) {
  ImportSpool spool =
      ImportSpool::Create([](size_t /*key_count*/) {}, [] { return int64_t{0}; }).value();
  std::istringstream input(text);
  if (absl::Status status = ReadJsonLines(input, "input", spool); !status.ok()) return status;
  return spool.ReadKeys(SIZE_MAX);
}

// Mostly bytes at the boundaries of UTF-8 sequences, and those that JSON escapes.
std::string GenerateBytes(std::mt19937& random) {
  constexpr std::string_view kBytes(
      "a\0\n\"\\\x7F\x80\x8F\x90\x9F\xA0\xBF\xC1\xC2\xE0\xED\xEF\xF0\xF4\xFF", 20);
  std::string bytes(random() % 5, '\0');
  for (char& byte : bytes) byte = kBytes[random() % kBytes.size()];
  return bytes;
}

TEST(JsonLinesTest, UsesAStringExactlyForWhatTheJsonLibraryAccepts) {
  std::mt19937 random(1);
  for (int count = 0; count < 100'000; ++count) {
    const nlohmann::json json = GenerateBytes(random);
    const bool is_utf8 = json.dump(-1, ' ', false, nlohmann::json::error_handler_t::ignore) ==
                         json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    ASSERT_EQ(FormatJsonBytes(json.get<std::string>()).starts_with('"'), is_utf8);
  }
}

TEST(JsonLinesTest, AnyBytesSurviveARoundTrip) {
  std::mt19937 random(1);
  std::string text;
  std::vector<ImportedKey> expected;
  for (uint64_t index = 0; index < 3000; ++index) {
    ImportedKey& key = expected.emplace_back(ImportedKey{GenerateBytes(random), index % 3});
    std::string stored_key = key.key;
    EscapeKey(stored_key);
    if (index % 2 == 0) {
      key.value = GenerateBytes(random);
    } else {
      key.fields.push_back({GenerateBytes(random), GenerateBytes(random)});
    }
    text += FormatJsonLine({{},
                            stored_key,
                            index % 2 == 0 ? ValueType::kString : ValueType::kHash,
                            1,
                            key.expiry_ms,
                            index % 2 == 0 ? key.value : EncodeToString(key.fields[0])});
  }
  EXPECT_TRUE(EncodeToString(ParseText(text).value()) == EncodeToString(expected));
}

TEST(JsonLinesTest, AcceptsAByteOrderMarkCrLfBlankLinesAndNoLastNewline) {
  const std::string line = R"({"key": "a", "type": "string", "value": "1"})";
  EXPECT_EQ(ParseText("\xEF\xBB\xBF" + line + "\r\n\r\n \n" + line)->size(), 2);
  EXPECT_EQ(ParseText("")->size(), 0);
}

TEST(JsonLinesTest, NamesTheLineAndTheProblem) {
  const std::string prefix = R"({"key": "a", "type": "string", "value": )";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{", "invalid JSON"},
      {prefix + "\"\xE9\"}", "UTF-8"},
      {"\xFF\xFE{", "UTF-16"},
      {std::string(100'000, '['), "nested too deeply"},
      {"[]", R"("type" is "string" or "hash")"},
      {R"({"key": "a", "type": "list"})", R"("type" is "string" or "hash")"},
      {R"({"type": "string", "value": ""})", R"("key" must be a string)"},
      {prefix + "5}", R"("value" must be a string)"},
      {prefix + R"({"base64": "?"}})", "valid base64"},
      {prefix + R"("", "ttl": 5})", R"(no member "ttl")"},
      {prefix + R"("", "expires_at_ms": -1})", "positive integer"},
      {prefix + '"' + std::string(kMaxValueBytes + 1, 'v') + "\"}", "above the limit"},
      {std::string(size_t{33} << 20U, ' '), "the line exceeds"},
      {R"({"key": "a", "type": "hash", "fields": {}})", "at least one field"},
      {R"({"key": "a", "type": "hash", "fields": ["f"]})", "[name, value] pairs"}};
  for (const auto& [line, problem] : cases) {
    EXPECT_THAT(ParseText("\n" + line).status().ToString(),
                testing::AllOf(HasSubstr("input:2: "), HasSubstr(problem)));
  }
}

}  // namespace
}  // namespace pairkv
