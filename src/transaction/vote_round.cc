#include "transaction/vote_round.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/planted_bug.h"
#include "protocol/relative_ttl.h"

namespace pairkv {
namespace {

// A part counts as this many bytes in the time that a transaction gets for its votes.
constexpr size_t kPartOverheadBytes = 2000;
// A part crosses two links in sequence, and the home's other transfers may take half of each.
constexpr size_t kTransferFactor = 4;

Time ComputeVoteDeadline(const TransactionContext& context, const SplitTransaction& transaction) {
  return context.GetTime() + context.tuning.vote_timeout +
         Duration((kTransferFactor * transaction.byte_count() +
                   kPartOverheadBytes * transaction.parts().size()) /
                  kMinBytesPerMicrosecond);
}

}  // namespace

VoteRound::VoteRound(TransactionContext& context, const AttemptId& id,
                     const SplitTransaction& transaction, std::optional<uint32_t> end_index)
    : context_(context),
      id_(id),
      end_index_(end_index),
      transaction_(&transaction),
      deadline_(ComputeVoteDeadline(context, transaction)),
      voters_(transaction.parts().size()) {
  SendPrepares();
}

bool VoteRound::RecordVote(NodeId sender, const Vote& vote) {
  const std::optional<size_t> index =
      transaction_->FindPartIndex(vote.bucket, vote.attempt.is_unlocked_part);
  if (!index) return false;
  const Part& part = transaction_->parts()[*index];
  Voter& voter = voters_[*index];
  if (voter.node != sender || vote.verdict.failed_index >= part.size()) return false;
  if (vote.verdict.code == ReplyCode::kPending) {
    uint32_t byte_count = 0;
    if (!Decode(vote.body, byte_count)) return false;
    if (voter.is_awaited && state_ < State::kComplete) ExpectResults(*index, byte_count);
    return true;
  }
  // The primary's vote follows the partial ones.
  if (!std::exchange(voter.is_awaited, false)) return voter.has_backup_synced;
  const ReplyCode code = vote.verdict.code;
  // After kWrongRoute the prepare entry may have survived into the next epoch.
  voter.may_hold_locks &= code == ReplyCode::kOk || code == ReplyCode::kWrongRoute ||
                          (IsDefiniteFailure(code) && id_.locks_on_failure);
  if (state_ == State::kRefused) return true;
  if (vote.min_ttl_ms != 0) min_ttl_ms_ = std::min(min_ttl_ms_, vote.min_ttl_ms);

  const std::pair read_stamp(vote.read_epoch, vote.read_stamp);
  if (code == ReplyCode::kWrongRoute) {
    SetRefused(*index, {ReplyCode::kUnavailable});
  } else if (code == ReplyCode::kOverloaded ||
             (IsDefiniteFailure(code) && !HasMemoryForResults(vote.body.size()))) {
    overloaded_part_index_ = index;
  } else if (IsDefiniteFailure(code)) {
    // The other votes are still awaited, so that the first failure in request order is reported.
    const uint32_t request_index = transaction_->GetRequestIndex(part, vote.verdict.failed_index);
    if (!failure_ || request_index < failure_->verdict.failed_index) {
      failure_ = {{code, vote.verdict.error, request_index}, std::string(vote.body)};
      context_.vote_memory.RemoveBytes(std::exchange(failure_bytes_, vote.body.size()));
      context_.vote_memory.AddBytes(failure_bytes_);
    }
  } else if (code != ReplyCode::kOk) {
    SetRefused(*index, vote.verdict, vote.body);
  } else if (state_ == State::kCollecting) {
    voter.read_stamp = read_stamp;
    if (!HasMemoryForResults(vote.body.size())) {
      overloaded_part_index_ = index;
    } else if (!overloaded_part_index_) {
      voter.results = vote.body;
      result_bytes_ += vote.body.size();
      context_.vote_memory.AddBytes(vote.body.size());
    }
    if (voter.expected_bytes == 0) ExpectResults(*index, vote.body.size());
  } else if (read_stamp != voter.read_stamp) {
    context_.node.CountEvent("unlocked_reads_changed");
    SetRefused(*index, {ReplyCode::kConflict});
  }
  if (state_ != State::kRefused && --awaited_count_ == 0) FinishState();
  return true;
}

bool VoteRound::RecordPartialVote(NodeId sender, const PartialVote& vote) {
  const std::optional<size_t> index = transaction_->FindPartIndex(vote.bucket, false);
  if (!index) return false;
  Voter& voter = voters_[*index];
  if (!voter.is_awaited) return true;
  const Route& route = context_.node.map.GetRoute(vote.bucket);
  if (route.epoch != voter.epoch ||
      !context_.peers.IsSender(sender, vote.is_from_backup ? route.backup : route.primary)) {
    context_.node.CountEvent("messages_from_replaced_members");
    return true;
  }
  if (!vote.is_from_backup) voter.results = vote.results;
  (vote.is_from_backup ? voter.has_backup_synced : voter.has_primary_synced) = true;
  voter.has_backup_synced |= IsPlanted(PlantedBug::kOnePartialVote);
  if (!voter.has_primary_synced || !voter.has_backup_synced) return true;
  context_.node.CountEvent("votes_from_partial_votes");
  const std::string results = std::move(voter.results);
  return RecordVote(voter.node, {id_, vote.bucket, {}, results});
}

void VoteRound::CheckMissingVotes(NodeId reset_peer) {
  for (size_t index = 0; index < voters_.size() && state_ < State::kComplete; ++index) {
    const Voter& voter = voters_[index];
    if (!voter.is_awaited) continue;
    if (context_.GetTime() >= deadline_ || voter.node == reset_peer ||
        voter.node != context_.node.map.GetPrimaryNode(transaction_->parts()[index].bucket)) {
      context_.node.CountEvent("attempts_without_vote");
      SetRefused(index, {ReplyCode::kUnavailable});
    }
  }
}

// Each node rounds its time down to milliseconds.
uint32_t VoteRound::GetAgeMs() const {
  return static_cast<uint32_t>(
      ToMilliseconds(context_.node.runtime.ReadPreciseTime() - start_time_) + 1);
}

// It compares durations, so the clocks of the nodes may differ.
bool VoteRound::MayHaveExpiredKey() const {
  return min_ttl_ms_ != UINT64_MAX && GetAgeMs() >= min_ttl_ms_;
}

// The results of the unlocked parts stay, since they were current when their validation began.
void VoteRound::RepeatAtFixedTime(const AttemptId& id, uint64_t now_ms) {
  PAIRKV_CHECK(state_ == State::kComplete && !failure_ && !predecessor_,
               "repetition in state={} of home={} sequence={}", static_cast<int>(state_), id_.home,
               id_.sequence);
  const FixedTime fixed{id_.PackSequence(), validation_time_ms_.value_or(now_ms), GetAgeMs()};
  predecessor_ = {std::exchange(id_, id), fixed.unix_time_ms};
  deadline_ = ComputeVoteDeadline(context_, *transaction_);
  state_ = State::kCollecting;
  for (size_t index = 0; index < voters_.size(); ++index) {
    if (transaction_->parts()[index].is_unlocked) continue;
    const Voter voter = std::exchange(voters_[index], {});
    expected_bytes_ -= voter.expected_bytes;
    result_bytes_ -= voter.results.size();
    context_.vote_memory.RemoveBytes(voter.results.size());
  }
  SendPrepares(EncodeToString(fixed));
}

void VoteRound::AbortParticipants() {
  for (size_t index = 0; index < voters_.size(); ++index) {
    const Part& part = transaction_->parts()[index];
    const auto send_abort = [&](const AttemptId& id) {
      context_.SendToPrimary(part.bucket, Decision{id, part.bucket, DecisionCode::kAbort});
    };
    if (voters_[index].may_hold_locks) send_abort(id_);
    if (predecessor_ && !part.is_unlocked && part.bucket != id_.home) send_abort(predecessor_->id);
  }
}

// The unlocked parts are only known to have been current when their validation began.
CommitTime VoteRound::GetCommitTime(uint64_t home_time_ms) const {
  return {validation_time_ms_.value_or(home_time_ms), GetAgeMs()};
}

bool VoteRound::MergeResults(std::string_view home_results, const CommitTime& time,
                             ByteBuffer& output) const {
  const std::span<const Part> parts = transaction_->parts();
  const auto get_results = [&](const Part& part) -> std::string_view {
    if (part.bucket == id_.home) return home_results;
    return voters_[static_cast<size_t>(&part - parts.data())].results;
  };
  const auto advance_ttl = [&](uint32_t index, ResultView& result) {
    uint64_t evaluation_time_ms = 0;
    if (transaction_->operations()[index].code == OpCode::kGetTtl &&
        Decode(std::exchange(result.value, {}), evaluation_time_ms)) {
      result.number =
          AdvanceTtl(result.number, static_cast<int64_t>(time.GetDelayMs(evaluation_time_ms)));
    }
  };
  return MergeGroupResults(transaction_->order(), parts, get_results, advance_ttl, output);
}

void VoteRound::SendPrepares(std::string_view fixed_time) {
  const uint32_t end_index = end_index_.value_or(UINT32_MAX);
  for (size_t index = 0; index < voters_.size(); ++index) {
    const Part& part = transaction_->parts()[index];
    if (part.bucket == id_.home || transaction_->GetRequestIndex(part) >= end_index ||
        (part.is_unlocked ? predecessor_.has_value() : state_ == State::kValidating)) {
      continue;
    }
    Voter& voter = voters_[index];
    voter.node = context_.node.map.GetPrimaryNode(part.bucket);
    if (id_.accepts_partial_votes) voter.epoch = context_.node.map.GetRoute(part.bucket).epoch;
    AttemptId part_id = id_;
    part_id.is_unlocked_part = part.is_unlocked;
    const Prepare prepare{part_id,
                          part.bucket,
                          context_.EncodeTemporary(transaction_->GetOperations(part, end_index)),
                          transaction_->is_read_only(),
                          part.is_unlocked,
                          fixed_time};
    if (!context_.SendToPrimary(part.bucket, prepare)) {
      return SetRefused(index, {ReplyCode::kUnavailable});
    }
    context_.peers.ExpectAnswer(voter.node);
    voter.may_hold_locks = !part.is_unlocked;
    voter.is_awaited = true;
    ++awaited_count_;
  }
  if (awaited_count_ == 0) state_ = State::kComplete;
}

// The results are merged, and then await the commit. Those that it has are charged already.
bool VoteRound::HasMemoryForResults(size_t byte_count) const {
  if (byte_count <= kSmallMessageBytes) return true;
  const MemoryAccount& account = context_.vote_memory;
  return kResultCopyCount * (result_bytes_ + byte_count) <=
         account.pool().GetAvailableBytes(account.byte_count() - result_bytes_) + result_bytes_;
}

void VoteRound::ExpectResults(size_t part_index, size_t byte_count) {
  deadline_ += Duration(kTransferFactor * byte_count / kMinBytesPerMicrosecond);
  expected_bytes_ += byte_count - std::exchange(voters_[part_index].expected_bytes, byte_count);
  if (expected_bytes_ > kMaxResultBytes) {
    SetRefused(part_index, {ReplyCode::kInvalid, ErrorCode::kResultTooLarge});
  } else if (expected_bytes_ > GetMaxResultBytes(context_.vote_memory.pool())) {
    SetRefused(part_index, {ReplyCode::kInvalid, ErrorCode::kBucketFull});
  }
}

void VoteRound::SetRefused(size_t part_index, const Verdict& verdict, std::string_view body) {
  PAIRKV_CHECK(state_ < State::kComplete, "refusal in state={} of home={} sequence={}",
               static_cast<int>(state_), id_.home, id_.sequence);
  state_ = State::kRefused;
  const uint32_t request_index =
      transaction_->GetRequestIndex(transaction_->parts()[part_index], verdict.failed_index);
  failure_ = {{verdict.code, verdict.error, request_index}, std::string(body)};
}

// Once every written key is locked, the transaction can take effect if no unlocked key changes
// between its first read, which has ended, and its second.
void VoteRound::FinishState() {
  PAIRKV_CHECK(state_ < State::kComplete, "last vote in state={} of home={} sequence={}",
               static_cast<int>(state_), id_.home, id_.sequence);
  if (overloaded_part_index_) return SetRefused(*overloaded_part_index_, {ReplyCode::kOverloaded});
  // The backup lacks this round's decision, but a later snapshot of another node may include an
  // overwrite of a key that the round has read without a lock. The last vote before the decision
  // is that of the validation, or of the repetition at a fixed time.
  const std::span<const Part> parts = transaction_->parts();
  const auto unlocked_part = std::ranges::find_if(parts, &Part::is_unlocked);
  if (unlocked_part != parts.end() && (state_ == State::kValidating || predecessor_) &&
      start_time_ <= context_.node.cut_release_time) {
    return SetRefused(static_cast<size_t>(unlocked_part - parts.begin()), {ReplyCode::kConflict});
  }
  if (state_ == State::kValidating || failure_ || unlocked_part == parts.end() ||
      IsPlanted(PlantedBug::kSkipUnlockedReadValidation)) {
    state_ = State::kComplete;
    return;
  }
  context_.node.CountEvent("unlocked_read_validations");
  state_ = State::kValidating;
  validation_time_ms_ = context_.node.GetUnixTimeMs();
  SendPrepares();
}

}  // namespace pairkv
