#include "cluster/files.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>

#include "absl/strings/match.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

constexpr absl::string_view kByteOrderMark = "\uFEFF";
constexpr absl::string_view kNoBreakSpace = "\u00A0";

std::error_code GetLastError() { return {errno, std::generic_category()}; }

// Files that were concatenated have a byte order mark at the start of a later line.
absl::string_view StripBlanks(absl::string_view line) {
  do {
    line = absl::StripAsciiWhitespace(line);
  } while (absl::ConsumePrefix(&line, kByteOrderMark) ||
           absl::ConsumePrefix(&line, kNoBreakSpace) || absl::ConsumeSuffix(&line, kNoBreakSpace));
  return line;
}

// Only "#" needs no space after it: a generated password can start with "//".
bool IsCommentLine(absl::string_view line) {
  const absl::string_view first_word = line.substr(0, line.find_first_of(" \t"));
  return line.front() == '#' || first_word == ";" || first_word == "//";
}

}  // namespace

absl::Status ConvertFileError(const std::error_code& error, std::string_view action,
                              const std::filesystem::path& path) {
  if (!error) return absl::OkStatus();
  return absl::ErrnoToStatus(error.value(), fmt::format("cannot {} {}", action, path.string()));
}

absl::StatusOr<std::string> ReadTextFile(const std::filesystem::path& path) {
  std::ifstream input(path, std::ios::binary);
  std::string text;
  std::getline(input, text, '\0');
  if (!input.is_open() || input.bad()) return ConvertFileError(GetLastError(), "read", path);
  if (!input.eof()) {
    return absl::InvalidArgumentError(
        fmt::format("{} contains NUL bytes; save it as UTF-8 text", path.string()));
  }
  if (absl::StartsWith(text, kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

absl::Status WriteTextFile(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = path.string() + ".tmp";
  std::FILE* file = std::fopen(temporary_path.c_str(), "we");
  if (file == nullptr) return ConvertFileError(GetLastError(), "create", temporary_path);
  std::error_code error;
  if (std::fwrite(text.data(), 1, text.size(), file) != text.size() || std::fflush(file) != 0 ||
      fsync(fileno(file)) != 0) {
    error = GetLastError();
  }
  if (std::fclose(file) != 0 && !error) error = GetLastError();
  if (!error) std::filesystem::rename(temporary_path, path, error);
  return ConvertFileError(error, "write", path);
}

absl::StatusOr<std::vector<ContentLine>> ReadContentLines(const std::filesystem::path& path) {
  PAIRKV_TRY_VALUE(text, ReadTextFile(path));
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}, {"\t", " "}, {"\u00A0", " "}}, &text);
  const std::vector<std::string> raw_lines = absl::StrSplit(text, '\n');
  std::vector<ContentLine> lines;
  for (size_t index = 0; index < raw_lines.size(); ++index) {
    std::string line = raw_lines[index].substr(0, raw_lines[index].find(" #"));
    absl::StripAsciiWhitespace(&line);
    if (line.empty() || line.starts_with('#')) continue;
    lines.push_back({fmt::format("{}:{}", path.string(), index + 1), std::move(line)});
  }
  return lines;
}

absl::StatusOr<Password> ReadPasswordFile(const std::string& path) {
  if (path.empty()) return Password();
  PAIRKV_TRY_VALUE(text, ReadTextFile(path));
  constexpr size_t kMaxPasswordBytes = 256;
  std::vector<std::string> values;
  for (absl::string_view line : absl::StrSplit(text, absl::ByAnyChar("\r\n"))) {
    line = StripBlanks(line);
    if (line.empty() || IsCommentLine(line)) continue;
    if (absl::StartsWith(line, "\\#")) line.remove_prefix(1);
    values.emplace_back(line);
  }
  const auto fits = [](const std::string& value) { return value.size() <= kMaxPasswordBytes; };
  if ((values.size() == 1 || values.size() == 2) && std::ranges::all_of(values, fits)) {
    return Password(std::move(values));
  }
  return absl::InvalidArgumentError(
      fmt::format("password file {} must hold one line of 1 to {} bytes, or two during a rotation. "
                  "A line that starts with # is a comment; write \\# for a password that does",
                  path, kMaxPasswordBytes));
}

}  // namespace pairkv
