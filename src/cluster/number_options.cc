#include "cluster/number_options.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>

#include "absl/strings/ascii.h"

namespace pairkv {
namespace {

// Each function is a CLI11 validator: it may rewrite `text`, and returns an error message or "".
using NumberValidator = std::string (*)(std::string& text);

template <typename Number, bool kHasUnit = false>
std::string NormalizeNumber(std::string& text) {
  const std::string trimmed(absl::StripAsciiWhitespace(text));
  const char* const end = trimmed.data() + trimmed.size();
  Number number{};
  const auto [number_end, error] =
      std::from_chars(trimmed.data() + (trimmed.starts_with('+') ? 1 : 0), end, number);
  const std::string unit(absl::StripAsciiWhitespace(std::string(number_end, end)));
  if (error == std::errc::result_out_of_range) return fmt::format("{} is out of range", text);
  if (error != std::errc() || !std::isfinite(static_cast<double>(number)) ||
      !(kHasUnit ? std::ranges::all_of(unit, absl::ascii_isalpha) : unit.empty())) {
    const char* const kind = std::is_unsigned_v<Number> ? "a non-negative integer" : "an integer";
    return fmt::format("\"{}\" is not {} in decimal notation", text,
                       std::is_integral_v<Number> ? kind : "a number");
  }
  text = fmt::format("{}{}", number, unit);
  return "";
}

// CLI11 takes any text that starts with a number for a boolean, so that "0x1" is false.
std::string CheckBoolean(std::string& text) {
  const bool is_word = !text.empty() && std::ranges::all_of(text, absl::ascii_isalpha);
  if (is_word || text == "0" || text == "1") return "";
  return fmt::format("\"{}\" is not true or false", text);
}

NumberValidator FindNumberValidator(const CLI::Option& option) {
  // The descriptions of validators follow the type.
  const std::string description = option.get_type_name();
  const std::string type = description.substr(0, description.find(':'));
  if (type == "BOOLEAN" || option.get_items_expected_max() == 0) return CheckBoolean;
  if (type == "UINT" || type == "SECONDS") return NormalizeNumber<uint64_t>;
  if (type == "SIZE") return NormalizeNumber<uint64_t, /*kHasUnit=*/true>;
  if (type == "INT") return NormalizeNumber<int64_t>;
  return type == "FLOAT" ? NormalizeNumber<double> : nullptr;
}

}  // namespace

void RequireDecimalNumbers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // A transform runs before the option's other validators.
    if (const NumberValidator validator = FindNumberValidator(*option)) {
      option->transform(CLI::Validator(validator, ""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/nullptr)) {
    RequireDecimalNumbers(*subcommand);
  }
}

}  // namespace pairkv
