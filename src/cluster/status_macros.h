// Early returns for absl::Status and absl::StatusOr.
#ifndef PAIRKV_CLUSTER_STATUS_MACROS_H_
#define PAIRKV_CLUSTER_STATUS_MACROS_H_

#include <utility>

#include "absl/status/statusor.h"

#define PAIRKV_TRY(expression)                                                       \
  do {                                                                               \
    if (absl::Status try_status = (expression); !try_status.ok()) return try_status; \
  } while (false)

// Declares `name` as a reference to the value of the absl::StatusOr `expression`.
// NOLINTBEGIN(bugprone-macro-parentheses): `name` is a declarator.
#define PAIRKV_TRY_VALUE(name, expression)        \
  auto name##_or = (expression);                  \
  if (!name##_or.ok()) return name##_or.status(); \
  auto& name = *name##_or
// NOLINTEND(bugprone-macro-parentheses)

#endif  // PAIRKV_CLUSTER_STATUS_MACROS_H_
