// CLI11 2.1 reads configuration files only for the top-level command, and reports no line numbers.
#include "cli/config_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "cluster/files.h"

namespace pairkv {
namespace {

std::string Unquote(std::string value) {
  absl::StripAsciiWhitespace(&value);
  const bool is_quoted = value.size() >= 2 && value.front() == value.back() &&
                         (value.front() == '"' || value.front() == '\'');
  return is_quoted ? value.substr(1, value.size() - 2) : value;
}

bool IsRepeatable(const CLI::Option& option) { return option.get_expected_max() > 1; }

using OptionSet = std::set<const CLI::Option*>;

// Returns the options that a source with a higher precedence has set, or has set an alternative to.
OptionSet ListOverriddenOptions(const CLI::App& command) {
  const auto options = command.get_options([](const CLI::Option* option) {
    return option->count() > 0 || std::ranges::any_of(option->get_excludes(), &CLI::Option::count);
  });
  return {options.begin(), options.end()};
}

void AddValue(CLI::Option& option, const std::string& value) {
  option.add_result(value);
  option.run_callback();
}

std::vector<std::string> SplitValues(const CLI::Option& option, const std::string& text) {
  if (!IsRepeatable(option)) return {text};
  return absl::StrSplit(text, ',');
}

std::string GetVariableName(const CLI::Option& option) {
  return "PAIRKV_" +
         absl::AsciiStrToUpper(absl::StrReplaceAll(option.get_single_name(), {{"-", "_"}}));
}

std::string ReadVariable(const std::string& name) {
  const char* value = std::getenv(name.c_str());  // NOLINT(concurrency-mt-unsafe): no thread yet.
  return Unquote(value == nullptr ? "" : value);
}

void ApplyLine(CLI::App& command, const std::string& line, const OptionSet& overridden,
               OptionSet& seen) {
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
  if (!seen.insert(option).second && !IsRepeatable(*option)) {
    throw CLI::ConfigError(fmt::format("\"{}\" is set twice", name));
  }
  if (!overridden.contains(option)) AddValue(*option, value);
}

void ApplyEnvironment(CLI::App& command) {
  const OptionSet overridden = ListOverriddenOptions(command);
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_configurable() || overridden.contains(option)) continue;
    const std::string name = GetVariableName(*option);
    const std::string text = ReadVariable(name);
    if (text.empty()) continue;
    try {
      for (const std::string& value : SplitValues(*option, text)) {
        AddValue(*option, Unquote(value));
      }
    } catch (const CLI::Error& error) {
      throw CLI::ConfigError(fmt::format("{}: {}", name, error.what()));
    }
  }
}

void ApplyConfigFile(CLI::App& command, const std::string& path) {
  const absl::StatusOr<std::vector<ContentLine>> lines = ReadContentLines(path);
  if (!lines.ok()) throw CLI::ConfigError(std::string(lines.status().message()));
  const OptionSet overridden = ListOverriddenOptions(command);
  OptionSet seen;
  for (const ContentLine& line : *lines) {
    try {
      ApplyLine(command, line.text, overridden, seen);
    } catch (const CLI::Error& error) {
      throw CLI::ConfigError(fmt::format("{}: {}", line.location, error.what()));
    }
  }
}

}  // namespace

void AddConfigFileOption(CLI::App& command) {
  const auto apply_settings = [&command](const std::string& flag_path) {
    if (!command.parsed()) return;  // CLI11 forces the callbacks of all subcommands.
    ApplyEnvironment(command);
    const std::string path = flag_path.empty() ? ReadVariable("PAIRKV_CONFIG") : flag_path;
    if (!path.empty()) ApplyConfigFile(command, path);
  };
  command
      .add_option_function<std::string>("--config", apply_settings,
                                        "File with a \"name = value\" line for each flag")
      ->configurable(false)
      ->force_callback();
  command.footer(
      "Every flag can also be set in the environment, such as PAIRKV_LOG_LEVEL for --log-level. "
      "The\n"
      "command line overrides the environment, which overrides the file.");
}

}  // namespace pairkv
