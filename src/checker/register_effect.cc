#include "checker/register_effect.h"

#include <algorithm>

namespace pairkv::checker {
namespace {

// A field's reported version is that of its whole hash, so it does not identify a field's value.
uint64_t GetVersion(const Access& access) {
  return access.result && !IsFieldAccess(access) ? access.result->version : 0;
}

RegisterValue GetObservedValue(const Access& access) {
  return {access.result->found, GetVersion(access), access.result->value};
}

// Returns what holds if `check` passed.
RegisterValue GetRequiredValue(const Access& check) {
  switch (check.code) {
    case OpCode::kCheckVersion:
      return {check.number != 0, IsFieldAccess(check) ? 0 : static_cast<uint64_t>(check.number),
              check.value};
    case OpCode::kCheckEqual:
      return {true, 0, check.value};
    case OpCode::kCheckExists:
      return {true};
    case OpCode::kCheckAbsent:
      return {false};
    default:
      return {};
  }
}

bool IsWithinBound(const Access& check, int64_t integer) {
  return check.code == OpCode::kCheckMin ? integer >= check.number : integer <= check.number;
}

// Returns true if the value that came back with the failure of `check` satisfies it.
bool IsSatisfied(const Access& check) {
  const Observation& current = *check.result;
  switch (check.code) {
    case OpCode::kCheckVersion:
      return current.found
                 ? current.version != 0 && current.version == static_cast<uint64_t>(check.number)
                 : check.number == 0;
    case OpCode::kCheckEqual:
      return current.found && current.value == check.value;
    case OpCode::kCheckExists:
      return current.found;
    case OpCode::kCheckAbsent:
      return !current.found;
    default:
      if (!current.found) return IsWithinBound(check, 0);
      return current.value && current.value->integer &&
             IsWithinBound(check, *current.value->integer);
  }
}

class EffectBuilder {
 public:
  EffectBuilder(Analysis& analysis, std::string_view key, Vertex transaction)
      : analysis_(analysis),
        key_(key),
        transaction_(analysis.transactions[transaction]),
        effect_{.transaction = transaction} {}

  const RegisterEffect& effect() const { return effect_; }

  void AddAccess(const Access& access) {
    if (IsCheck(access.code)) {
      AddCheck(access);
    } else if (IsWrite(access.code)) {
      AddWrite(access);
      bound_checks_.clear();
    } else if (access.result && (access.code == OpCode::kGet || access.code == OpCode::kHashGet)) {
      Observe(GetObservedValue(access), Anomaly::kInternalRead);
    }
  }

 private:
  void Report(Anomaly anomaly, std::string_view summary) {
    analysis_.AddViolation(anomaly, key_, summary, {effect_.transaction});
  }

  void Observe(const RegisterValue& value, Anomaly anomaly) {
    RegisterValue& current = effect_.after ? *effect_.after : effect_.before;
    if (!current.Merge(value) && !transaction_.is_unknown()) {
      Report(anomaly, "two operations of one transaction saw different values");
    }
  }

  void AddCheck(const Access& check) {
    if (transaction_.is_failed()) {
      if (!check.result || HasProvisionalResult(check)) return;
      if (IsSatisfied(check)) Report(Anomaly::kWrongCheckResult, "a check that holds failed");
      if (!effect_.after) Observe(GetObservedValue(check), Anomaly::kInternalRead);
      return;
    }
    if (transaction_.is_unknown() && effect_.after) return;
    Observe(GetRequiredValue(check), Anomaly::kWrongCheckResult);
    if (GetVersion(check) != 0) Observe({true, GetVersion(check)}, Anomaly::kWrongCheckResult);
    if (check.code == OpCode::kCheckMin || check.code == OpCode::kCheckMax) {
      bound_checks_.push_back(&check);
    }
  }

  void AddWrite(const Access& access) {
    switch (access.code) {
      case OpCode::kSet:
      case OpCode::kHashSet:
        return AddSet(access);
      case OpCode::kDelete:
      case OpCode::kHashDelete:
        return AddDelete(access);
      case OpCode::kIncrement:
      case OpCode::kHashIncrement:
        return AddIncrement(access);
      default:  // Anything else leaves a value that is not tracked.
        effect_.sets_expiry |= access.code == OpCode::kExpire;
        return Replace({.version = GetVersion(access)}, /*is_conditional=*/true);
    }
  }

  void AddSet(const Access& access) {
    const bool is_conditional = (access.flags & (kIfAbsent | kIfPresent)) != 0;
    if (access.result) {
      if (is_conditional || (access.flags & kReturnPrevious) != 0) ObservePrevious(access);
      if (is_conditional && access.result->number == 0) return;
    }
    effect_.sets_expiry |= access.number != 0;
    const bool may_be_skipped = is_conditional && !access.result;
    Replace({true, GetVersion(access), may_be_skipped ? std::nullopt : access.value},
            may_be_skipped);
  }

  void AddDelete(const Access& access) {
    if (access.result) {
      ObservePrevious(access);
      if (!access.result->found) return;
    }
    Replace({false}, /*is_conditional=*/effect_.before.found != true);
  }

  void AddIncrement(const Access& access) {
    RegisterValue sum{true, GetVersion(access)};
    if (access.result) {
      sum.digest = ComputeDigest(std::to_string(access.result->number));
      for (const Access* check : bound_checks_) {
        if (!IsWithinBound(*check, access.result->number - access.number)) {
          Report(Anomaly::kWrongCheckResult, "an increment passed a bound that did not hold");
        }
      }
    }
    const std::optional<int64_t> earlier = effect_.after ? effect_.increment : 0;
    Replace(sum, /*is_conditional=*/false);
    if (earlier) effect_.increment = *earlier + access.number;
  }

  void ObservePrevious(const Access& write) {
    Observe({write.result->found, 0, write.result->value}, Anomaly::kInternalRead);
  }

  void Replace(const RegisterValue& value, bool is_conditional) {
    effect_.is_conditional = is_conditional;
    effect_.after = value;
    effect_.increment.reset();
  }

  Analysis& analysis_;
  std::string_view key_;
  const LogicalTransaction& transaction_;
  RegisterEffect effect_;
  std::vector<const Access*> bound_checks_;  // Passed since the last write.
};

}  // namespace

bool RegisterValue::Merge(const RegisterValue& other) {
  if ((found && other.found && found != other.found) ||
      (version != 0 && other.version != 0 && version != other.version) ||
      (digest && other.digest && digest != other.digest)) {
    return false;
  }
  if (other.found) found = other.found;
  if (other.digest) digest = other.digest;
  version = std::max(version, other.version);
  return true;
}

bool IsFieldAccess(const Access& access) {
  switch (access.code) {
    case OpCode::kHashGet:
    case OpCode::kHashExists:
    case OpCode::kHashSet:
    case OpCode::kHashDelete:
    case OpCode::kHashIncrement:
      return true;
    default:
      return IsCheck(access.code) && (access.flags & kOnField) != 0;
  }
}

RegisterEffect ComputeEffect(Analysis& analysis, std::string_view key, const KeyUse& use) {
  EffectBuilder builder(analysis, key, use.transaction);
  for (const Access* access : use.accesses) builder.AddAccess(*access);
  return builder.effect();
}

}  // namespace pairkv::checker
