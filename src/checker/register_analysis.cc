// The dependencies of one string key or hash field.
//
// Versions order the states in which the key exists. An absent key has no version, so a read of
// one lies in a gap: gap g is between versioned states g - 1 and g. The read is ordered after the
// first and before the last gap that real time allows and in which the key can have been absent.
#include <algorithm>

#include "checker/register_states.h"

namespace pairkv::checker {
namespace {

class RegisterAnalysis final : public KeyAnalysis {
 public:
  RegisterAnalysis(Analysis& analysis, std::string_view key, std::span<const KeyUse> uses)
      : analysis_(analysis), key_(key), matched_(MatchRegisterStates(analysis, key, uses)) {
    CheckIncrements(analysis, key, matched_);
  }

  void AddDependencies() override {
    CollectReaders();
    ComputeGapTimes();
    FindAbsentGaps();
    for (size_t index = 1; index < matched_.versioned_count; ++index) {
      AddSuccessor(states_[index - 1], states_[index].writer);
    }
    for (const MatchedEffect& effect : matched_.effects) {
      if (HasRead(effect) && effect.before.is_absent()) OrderAbsentRead(effect);
    }
    for (const MatchedEffect& effect : matched_.effects) {
      if (HasWritten(effect)) OrderWrite(effect);
    }
  }

 private:
  struct State {
    Vertex writer = kNoVertex;  // An auxiliary vertex if the writer is not known.
    std::vector<Vertex> readers;
    size_t successor_count = 0;
  };
  struct Gap {
    int64_t earliest_start_us = -kEndOfTimeUs;
    int64_t latest_end_us = kEndOfTimeUs;
    bool may_be_absent = false;
    Vertex removal = kNoVertex;  // Precedes every absent read in the gap.
  };

  const LogicalTransaction& GetTransaction(const MatchedEffect& effect) const {
    return analysis_.transactions[effect.transaction];
  }
  bool HasRead(const MatchedEffect& effect) const {
    return !GetTransaction(effect).is_unknown() || GetTransaction(effect).is_applied;
  }
  bool HasWritten(const MatchedEffect& effect) const {
    return effect.written_state != kNoIndex ||
           (effect.after && !effect.is_conditional && GetTransaction(effect).is_applied);
  }
  bool IsVersioned(size_t state_index) const { return state_index < matched_.versioned_count; }

  void CollectReaders() {
    for (const RegisterState& state : matched_.states) {
      states_.push_back({state.writer != kNoIndex ? matched_.effects[state.writer].transaction
                                                  : analysis_.graph.AddVertex()});
    }
    for (const MatchedEffect& effect : matched_.effects) {
      if (effect.read_state == kNoIndex || !HasRead(effect)) continue;
      State& state = states_[effect.read_state];
      state.readers.push_back(effect.transaction);
      analysis_.graph.AddEdge(state.writer, effect.transaction, EdgeKind::kWriteRead, key_);
    }
  }

  void ComputeGapTimes() {
    gaps_.resize(matched_.versioned_count + 1);
    const auto add_witness = [this](size_t state_index, const LogicalTransaction& witness) {
      if (!IsVersioned(state_index)) return;
      int64_t& end_us = gaps_[state_index].latest_end_us;
      int64_t& start_us = gaps_[state_index + 1].earliest_start_us;
      end_us = std::min(end_us, witness.end_us + analysis_.skew_us());
      start_us = std::max(start_us, witness.start_us - analysis_.skew_us());
    };
    for (const MatchedEffect& effect : matched_.effects) {
      if (HasRead(effect)) add_witness(effect.read_state, GetTransaction(effect));
      add_witness(effect.written_state, GetTransaction(effect));
    }
    for (size_t index = 1; index < gaps_.size(); ++index) {
      gaps_[index].earliest_start_us =
          std::max(gaps_[index].earliest_start_us, gaps_[index - 1].earliest_start_us);
    }
    for (size_t index = gaps_.size() - 1; index > 0; --index) {
      gaps_[index - 1].latest_end_us =
          std::min(gaps_[index - 1].latest_end_us, gaps_[index].latest_end_us);
    }
  }

  // Returns the first gap that can last until `time_us`.
  size_t FindFirstGap(int64_t time_us) const {
    const auto has_ended = [time_us](const Gap& gap) { return gap.latest_end_us < time_us; };
    return static_cast<size_t>(std::partition_point(gaps_.begin(), gaps_.end(), has_ended) -
                               gaps_.begin());
  }

  // Returns the last gap that can have begun at `time_us`.
  size_t FindLastGap(int64_t time_us) const {
    const auto has_begun = [time_us](const Gap& gap) { return gap.earliest_start_us <= time_us; };
    return static_cast<size_t>(std::partition_point(gaps_.begin(), gaps_.end(), has_begun) -
                               gaps_.begin() - 1);
  }

  void FindAbsentGaps() {
    for (const MatchedEffect& effect : matched_.effects) {
      if (!effect.after || GetTransaction(effect).is_failed()) continue;
      if (effect.after->is_absent() && IsVersioned(effect.read_state)) {
        Gap& gap = gaps_[effect.read_state + 1];
        gap.may_be_absent = true;
        if (HasWritten(effect)) gap.removal = effect.transaction;
      } else if (effect.after->is_absent() || effect.sets_expiry) {
        blind_removal_us_ = std::min(blind_removal_us_, GetTransaction(effect).start_us);
      }
    }
    absent_gaps_.push_back(0);
    for (size_t index = 1; index < gaps_.size(); ++index) {
      const size_t next_writer = IsVersioned(index) ? matched_.states[index].writer : kNoIndex;
      const bool is_empty =
          next_writer != kNoIndex && matched_.effects[next_writer].read_state == index - 1;
      const bool allows_blind_removal =
          blind_removal_us_ != kEndOfTimeUs && blind_removal_us_ <= gaps_[index].latest_end_us;
      if (!is_empty && (gaps_[index].may_be_absent || allows_blind_removal)) {
        absent_gaps_.push_back(index);
      }
    }
  }

  // Records that `writer` changed the register at some time after `state`.
  void AddSuccessor(State& state, Vertex writer) {
    if (state.writer != kNoVertex) {
      analysis_.graph.AddEdge(state.writer, writer, EdgeKind::kWriteWrite, key_);
    }
    if (++state.successor_count > kMaxSuccessorCount) return;
    for (const Vertex reader : state.readers) {
      analysis_.graph.AddEdge(reader, writer, EdgeKind::kReadWrite, key_);
    }
  }

  void OrderAbsentRead(const MatchedEffect& effect) {
    const LogicalTransaction& reader = GetTransaction(effect);
    const bool knows_gap = IsVersioned(effect.written_state);
    const size_t first_gap = knows_gap ? effect.written_state : FindFirstGap(reader.start_us);
    const size_t last_gap = knows_gap ? effect.written_state : FindLastGap(reader.end_us);
    // If no gap fits, `last` ended too early, and the edge to its end closes a cycle.
    const auto last = std::upper_bound(absent_gaps_.begin(), absent_gaps_.end(), last_gap) - 1;
    const auto first = std::lower_bound(absent_gaps_.begin(), last, first_gap);

    if (IsVersioned(*last)) {
      analysis_.graph.AddEdge(effect.transaction, states_[*last].writer, EdgeKind::kReadWrite,
                              key_);
    }
    if (*first > 0) {
      analysis_.graph.AddEdge(GetRemoval(*first), effect.transaction, EdgeKind::kWriteRead, key_);
    }
    const bool may_follow_removal = blind_removal_us_ != kEndOfTimeUs &&
                                    blind_removal_us_ <= reader.end_us + analysis_.skew_us();
    if (*last == 0 && !may_follow_removal) initial_state_.readers.push_back(effect.transaction);
  }

  Vertex GetRemoval(size_t gap_index) {
    Vertex& removal = gaps_[gap_index].removal;
    if (removal == kNoVertex) {
      removal = analysis_.graph.AddVertex();
      AddSuccessor(states_[gap_index - 1], removal);
    }
    return removal;
  }

  void OrderWrite(const MatchedEffect& effect) {
    const bool is_versioned = IsVersioned(effect.written_state);
    if (effect.read_state != kNoIndex) {
      const bool follows_by_version = is_versioned && effect.written_state == effect.read_state + 1;
      if (!follows_by_version) AddSuccessor(states_[effect.read_state], effect.transaction);
    } else if (!is_versioned) {
      // It follows every state that existed before its call started.
      const size_t gap = FindFirstGap(GetTransaction(effect).start_us);
      AddSuccessor(gap > 0 ? states_[gap - 1] : initial_state_, effect.transaction);
    }
  }

  Analysis& analysis_;
  std::string_view key_;
  const RegisterStates matched_;
  std::vector<State> states_;  // Parallel to matched_.states.
  State initial_state_;        // Absent, before any write.
  std::vector<Gap> gaps_;
  std::vector<size_t> absent_gaps_;  // Sorted indexes of the gaps in which the key can be absent.
  // The earliest start of a call that sets an expiry time, or deletes an unknown version.
  int64_t blind_removal_us_ = kEndOfTimeUs;
};

}  // namespace

std::unique_ptr<KeyAnalysis> AnalyzeRegister(Analysis& analysis, std::string_view key,
                                             std::span<const KeyUse> uses) {
  return std::make_unique<RegisterAnalysis>(analysis, key, uses);
}

}  // namespace pairkv::checker
