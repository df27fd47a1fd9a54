#include "checker/register_states.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/container/flat_hash_map.h"

namespace pairkv::checker {
namespace {

class StateMatcher {
 public:
  StateMatcher(Analysis& analysis, std::string_view key, RegisterStates& output)
      : analysis_(analysis), key_(key), output_(output) {}

  void Match() {
    CreateVersionedStates();
    for (size_t index = 0; index < output_.effects.size(); ++index) MatchByVersion(index);
    for (size_t index = 0; index < output_.versioned_count; ++index) {
      // Without keys_start_absent, the lowest version may predate the history.
      const bool needs_writer = index > 0 || analysis_.options.keys_start_absent;
      if (needs_writer && output_.states[index].writer == kNoIndex) FindWriter(index);
    }
    if (!analysis_.options.keys_start_absent || untracked_write_count_ > 0) return;
    for (MatchedEffect& effect : output_.effects) {
      if (effect.before.version == 0 && effect.before.digest) MatchByValue(effect);
    }
  }

 private:
  // Indexes of the effects that write one value.
  struct Writers {
    std::vector<size_t> versioned;
    std::vector<size_t> unversioned;
    std::vector<size_t> failed;
  };

  LogicalTransaction& GetTransaction(const RegisterEffect& effect) {
    return analysis_.transactions[effect.transaction];
  }
  Vertex GetVertex(size_t effect_index) const { return output_.effects[effect_index].transaction; }

  void CreateVersionedStates() {
    for (const MatchedEffect& effect : output_.effects) {
      if (GetTransaction(effect).is_unknown()) continue;
      versions_.push_back(effect.before.version);
      if (effect.after) versions_.push_back(effect.after->version);
    }
    std::erase(versions_, 0);
    std::sort(versions_.begin(), versions_.end());
    versions_.erase(std::unique(versions_.begin(), versions_.end()), versions_.end());
    output_.versioned_count = versions_.size();
    output_.states.resize(versions_.size());
  }

  size_t FindVersion(uint64_t version) const {
    const auto iterator = std::lower_bound(versions_.begin(), versions_.end(), version);
    return iterator != versions_.end() && *iterator == version
               ? static_cast<size_t>(iterator - versions_.begin())
               : kNoIndex;
  }

  void MergeValue(size_t state_index, const RegisterValue& value, Vertex transaction) {
    RegisterState& state = output_.states[state_index];
    if (state.witness == kNoVertex || (!state.value.digest && value.digest)) {
      state.witness = transaction;
    }
    if (!state.value.Merge(value)) {
      analysis_.AddViolation(Anomaly::kDivergentValues, key_,
                             fmt::format("version {} has two values", value.version),
                             {state.witness, transaction});
    }
  }

  void MatchByVersion(size_t index) {
    MatchedEffect& effect = output_.effects[index];
    const LogicalTransaction& transaction = GetTransaction(effect);
    effect.read_state = FindVersion(effect.before.version);
    if (effect.read_state != kNoIndex && !transaction.is_unknown()) {
      MergeValue(effect.read_state, effect.before, effect.transaction);
    }
    if (!effect.after || effect.after->is_absent()) return;
    const RegisterValue& value = *effect.after;
    if (transaction.is_failed()) {
      if (value.digest) writers_[value.digest->hash].failed.push_back(index);
      return;
    }
    if (value.digest) {
      Writers& writers = writers_[value.digest->hash];
      (value.version != 0 ? writers.versioned : writers.unversioned).push_back(index);
    } else {
      ++untracked_write_count_;
    }
    const size_t state_index = FindVersion(value.version);
    if (state_index == kNoIndex) {
      ++unmatched_write_count_;
    } else if (!effect.is_conditional || value.version != effect.before.version) {
      AssignVersion(index, state_index);
    }
  }

  void AssignVersion(size_t effect_index, size_t state_index) {
    MatchedEffect& effect = output_.effects[effect_index];
    RegisterState& state = output_.states[state_index];
    MergeValue(state_index, *effect.after, effect.transaction);
    if (effect.is_conditional) {  // It may have reported the version of an earlier write.
      ++unmatched_write_count_;
    } else if (state.writer != kNoIndex || effect.read_state == state_index) {
      analysis_.AddViolation(
          Anomaly::kDivergentValues, key_,
          fmt::format("two writes have version {}", state.value.version),
          {state.writer != kNoIndex ? GetVertex(state.writer) : kNoVertex, effect.transaction});
    } else {
      SetWriter(effect_index, state_index);
    }
  }

  void SetWriter(size_t effect_index, size_t state_index) {
    output_.states[state_index].writer = effect_index;
    output_.effects[effect_index].written_state = state_index;
    GetTransaction(output_.effects[effect_index]).is_applied = true;
  }

  // Explains a version that was read, but that no committed call reported as its own.
  void FindWriter(size_t state_index) {
    const RegisterState& state = output_.states[state_index];
    if (state.value.digest && untracked_write_count_ == 0) {
      const Writers& writers = writers_[state.value.digest->hash];
      if (writers.unversioned.empty()) return ReportMissingWriter(writers, state.witness);
      const size_t writer = writers.unversioned.front();
      if (writers.unversioned.size() == 1) {
        if (output_.effects[writer].written_state != kNoIndex) {
          return ReportDuplicate(writer, state.witness);
        }
        SetWriter(writer, state_index);
      }
    }
    if (unmatched_write_count_ == 0) {
      return analysis_.AddViolation(
          Anomaly::kUnexplainedValue, key_,
          fmt::format("version {} is one more than the writes can explain", state.value.version),
          {state.witness});
    }
    --unmatched_write_count_;
  }

  void MatchByValue(MatchedEffect& reader) {
    const Writers& writers = writers_[reader.before.digest->hash];
    const size_t writer_count = writers.versioned.size() + writers.unversioned.size();
    const bool is_fact = !GetTransaction(reader).is_unknown();
    if (writer_count == 0 && is_fact) ReportMissingWriter(writers, reader.transaction);
    if (writer_count != 1) return;
    const size_t writer = (writers.versioned.empty() ? writers.unversioned : writers.versioned)[0];
    if (output_.effects[writer].written_state == kNoIndex && is_fact) {
      output_.states.push_back({.value = reader.before, .witness = reader.transaction});
      SetWriter(writer, output_.states.size() - 1);
    }
    reader.read_state = output_.effects[writer].written_state;
  }

  void ReportDuplicate(size_t writer, Vertex reader) {
    analysis_.AddViolation(Anomaly::kDuplicateWrite, key_, "one write has two versions",
                           {GetVertex(writer), reader});
  }

  void ReportMissingWriter(const Writers& writers, Vertex reader) {
    if (!writers.failed.empty()) {
      analysis_.AddViolation(Anomaly::kFailedWriteVisible, key_,
                             "a read returned the value of a failed call",
                             {GetVertex(writers.failed.front()), reader});
    } else if (!writers.versioned.empty()) {
      ReportDuplicate(writers.versioned.front(), reader);
    } else {
      analysis_.AddViolation(Anomaly::kUnexplainedValue, key_,
                             "a read returned a value that no call wrote", {reader});
    }
  }

  Analysis& analysis_;
  std::string_view key_;
  RegisterStates& output_;
  std::vector<uint64_t> versions_;
  absl::flat_hash_map<uint64_t, Writers> writers_;  // By the hash of the value.
  size_t untracked_write_count_ = 0;                // Writes whose value is not known.
  size_t unmatched_write_count_ = 0;                // Writes that could explain another version.
};

}  // namespace

RegisterStates MatchRegisterStates(Analysis& analysis, std::string_view key,
                                   std::span<const KeyUse> uses) {
  RegisterStates output;
  output.effects.reserve(uses.size());
  for (const KeyUse& use : uses) output.effects.push_back({ComputeEffect(analysis, key, use)});
  StateMatcher(analysis, key, output).Match();
  return output;
}

}  // namespace pairkv::checker
