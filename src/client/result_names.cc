#include <array>

#include "pairkv/client.h"

namespace pairkv {
namespace {

template <typename Enum, size_t kCount>
std::string_view LookUpName(const std::array<const char*, kCount>& names, Enum value) {
  const auto index = static_cast<size_t>(value);
  return index < names.size() ? names[index] : "unrecognized";
}

}  // namespace

std::string_view GetOutcomeName(Outcome outcome) {
  static constexpr std::array kNames = {"committed",   "conflict", "check_failed",
                                        "unavailable", "unknown",  "invalid"};
  static_assert(kNames.size() == static_cast<size_t>(Outcome::kInvalid) + 1);
  return LookUpName(kNames, outcome);
}

std::string_view GetErrorName(ErrorCode error) {
  static constexpr std::array kNames = {
      "none",          "wrong_type",           "not_integer",           "overflow",
      "key_too_large", "value_too_large",      "transaction_too_large", "result_too_large",
      "bucket_full",   "invalid_operation",    "token_reused",          "permission_denied",
      "token_expired", "issue_time_in_future", "token_not_found",       "versions_outdated",
      "script_failed", "scripts_disabled",     "script_not_cached",     "read_only"};
  static_assert(kNames.size() == static_cast<size_t>(ErrorCode::kReadOnly) + 1);
  return LookUpName(kNames, error);
}

}  // namespace pairkv
