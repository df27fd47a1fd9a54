// What one transaction shows of, and does to, one string key or hash field.
#ifndef PAIRKV_CHECKER_REGISTER_EFFECT_H_
#define PAIRKV_CHECKER_REGISTER_EFFECT_H_

#include <optional>

#include "checker/analysis.h"

namespace pairkv::checker {

// Partial knowledge of a register's content.
struct RegisterValue {
  std::optional<bool> found;
  uint64_t version = 0;  // 0 if not known.
  std::optional<ValueDigest> digest;

  bool is_absent() const { return found == false; }
  // Adds what `other` knows. Returns false if the two contradict each other.
  bool Merge(const RegisterValue& other);
};

struct RegisterEffect {
  Vertex transaction = 0;
  // For an unknown transaction, what its checks require: a fact only if it applied.
  RegisterValue before;
  std::optional<RegisterValue> after;  // Unset without a write.
  std::optional<int64_t> increment;    // Set if every write is an increment.
  bool sets_expiry = false;
  bool is_conditional = false;  // The transaction can apply without this write.
};

bool IsFieldAccess(const Access& access);

// Also reports contradictions within the transaction.
RegisterEffect ComputeEffect(Analysis& analysis, std::string_view key, const KeyUse& use);

}  // namespace pairkv::checker

#endif  // PAIRKV_CHECKER_REGISTER_EFFECT_H_
