// CLI11 2.1 reads configuration files only for the top-level command, and reports no line numbers.
#include "cli/config_file.h"

#include <fmt/core.h>

#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "cluster/files.h"

namespace pairkv {
namespace {

std::string Unquote(std::string value) {
  absl::StripAsciiWhitespace(&value);
  const bool is_quoted = value.size() >= 2 && value.front() == value.back() &&
                         (value.front() == '"' || value.front() == '\'');
  return is_quoted ? value.substr(1, value.size() - 2) : value;
}

void ApplyLine(CLI::App& command, const std::string& line, std::set<std::string>& seen_names) {
  const size_t separator = line.find('=');
  // The line is not quoted in the message: it may be a password in a misnamed file.
  if (separator == std::string::npos) throw CLI::ConfigError("expected \"name = value\"");
  const std::string name = absl::StrReplaceAll(Unquote(line.substr(0, separator)), {{"_", "-"}});
  const std::string value = Unquote(line.substr(separator + 1));
  CLI::Option* option = command.get_option_no_throw("--" + name);
  if (option == nullptr || !option->get_configurable()) {
    // A password may contain "=", but only a setting has a space before it.
    if (separator == 0 || line[separator - 1] != ' ') {
      throw CLI::ConfigError(
          fmt::format("the name before \"=\" is not a setting of `pairkv {}`", command.get_name()));
    }
    throw CLI::ConfigError(
        fmt::format("\"{}\" is not a setting of `pairkv {}`", name, command.get_name()));
  }
  if (value.empty()) throw CLI::ConfigError(fmt::format("\"{}\" has no value", name));
  if (!seen_names.insert(name).second) {
    throw CLI::ConfigError(fmt::format("\"{}\" is set twice", name));
  }
  if (option->count() > 0) return;
  option->add_result(value);
  option->run_callback();
}

void ApplyConfigFile(CLI::App& command, const std::string& path) {
  const absl::StatusOr<std::vector<ContentLine>> lines = ReadContentLines(path);
  if (!lines.ok()) throw CLI::ConfigError(std::string(lines.status().message()));
  std::set<std::string> seen_names;
  for (const ContentLine& line : *lines) {
    try {
      ApplyLine(command, line.text, seen_names);
    } catch (const CLI::Error& error) {
      throw CLI::ConfigError(fmt::format("{}: {}", line.location, error.what()));
    }
  }
}

}  // namespace

void AddConfigFileOption(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--config", [&command](const std::string& path) { ApplyConfigFile(command, path); },
          "File with a \"name = value\" line for each flag; the command line overrides it")
      ->configurable(false);
}

}  // namespace pairkv
