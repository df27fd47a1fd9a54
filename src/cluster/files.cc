#include "cluster/files.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>

#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

std::error_code GetLastError() { return {errno, std::generic_category()}; }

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
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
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
  std::vector<std::string> values =
      absl::StrSplit(text, absl::ByAnyChar("\r\n"), absl::SkipWhitespace());
  constexpr size_t kMaxPasswordBytes = 256;
  bool is_valid = values.size() == 1 || values.size() == 2;
  for (std::string& value : values) {
    absl::StripAsciiWhitespace(&value);
    is_valid &= value.size() <= kMaxPasswordBytes;
  }
  if (is_valid) return Password(std::move(values));
  return absl::InvalidArgumentError(
      fmt::format("password file {} must hold one line of 1 to {} bytes, or two during a rotation",
                  path, kMaxPasswordBytes));
}

}  // namespace pairkv
