#include "common/check.h"

#include <cstdio>
#include <cstdlib>
#include <utility>

namespace pairkv {
namespace {
thread_local std::string check_context;
}  // namespace

void SetCheckContext(std::string context) { check_context = std::move(context); }

void AbortOnFailedCheck(const char* file, int line, const char* condition,
                        std::string_view details) {
  fmt::print(stderr, "{}:{}: invariant `{}` failed: {} [{}]\n", file, line, condition, details,
             check_context);
  std::abort();
}

}  // namespace pairkv
