#include "controller/state_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "agent/messages.h"
#include "common/check.h"

namespace pairkv {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRenewalInterval = 200ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kMinTakeoverTimeout = 700ms;
constexpr Duration kTakeoverJitter = 200ms;
constexpr Duration kRetryDelay = 20ms;
constexpr int kSwapsPerTakeoverTimeout = 3;
constexpr int kMaxTermCount = 32;
constexpr uint64_t kCheckpointEntryCount = 500;
constexpr size_t kCheckpointBytesPerChunk = size_t{256} << 10U;

// The head sorts after every entry, so one range read returns the tail of the log and the head.
constexpr std::string_view kHeadKey = "log/head";
constexpr std::string_view kEndKey = "log/i";

std::string GetEntryKey(uint64_t entry_index) { return fmt::format("log/{:020}", entry_index); }

bool IsInHistory(const control::Head& head, const control::HistoryPoint& point) {
  if (point.sequence() > head.sequence()) return false;
  for (auto term = head.terms().rbegin(); term != head.terms().rend(); ++term) {
    if (term->first_sequence() <= point.sequence()) return term->id() == point.term_id();
  }
  return true;  // Older than the retained terms.
}

}  // namespace

StateLog::StateLog(Runtime& runtime, std::unique_ptr<ConfigStore> store,
                   const ControllerOptions& options, Delegate& delegate)
    : runtime_(runtime),
      options_(options),
      delegate_(delegate),
      isolation_start_(runtime.GetTime()),
      takeover_timeout_(kMinTakeoverTimeout +
                        Duration(runtime.GenerateRandom() % kTakeoverJitter.count())),
      poll_timer_(runtime, [this] { Poll(); }),
      retry_timer_(runtime, [this] { SendSwap(); }),
      store_(std::move(store)) {
  poll_timer_.Start({});
}

control::HistoryPoint StateLog::GetHistoryPoint() const {
  control::HistoryPoint point;
  if (!head_.terms().empty()) point.set_term_id(head_.terms().rbegin()->id());
  point.set_sequence(head_.sequence());
  return point;
}

bool StateLog::ContainsHistoryPoint(const control::HistoryPoint& point) const {
  return IsInHistory(head_, point);
}

bool StateLog::HasRecentLeadership() const {
  return is_leader_ && runtime_.GetTime() - head_time_ < kMinTakeoverTimeout + GetStoreDelay();
}

Duration StateLog::GetStoreDelay() const {
  return kSwapsPerTakeoverTimeout *
         std::max<Duration>(swap_duration_, std::chrono::milliseconds(head_.swap_duration_ms()));
}

std::string StateLog::DescribeInactivity() const {
  if (!last_problem_.ok())
    return "it cannot reach the configuration store, or is refused: " +
           std::string(last_problem_.message());
  if (!is_leader_) return "it is a standby";
  return fmt::format("the configuration store has confirmed no swap for {} ms",
                     ToMilliseconds(runtime_.GetTime() - head_time_));
}

bool StateLog::IsRenewalDue() const { return runtime_.GetTime() - head_time_ >= kRenewalInterval; }

void StateLog::RecordControllerLoss(SessionId session, bool has_lost_controller) {
  if (!has_lost_controller) {
    leaderless_sessions_.erase(session);
  } else if (leaderless_sessions_.insert(session).second && poll_timer_.is_running() &&
             HaveMostNodesLostLeader()) {
    poll_timer_.Stop();
    poll_timer_.Start({});
  }
}

bool StateLog::HaveMostNodesLostLeader() const {
  const auto node_count = std::ranges::count_if(
      state_.records(), [](const auto& entry) { return !entry.second.is_removed(); });
  return node_count > 0 && 2 * std::ssize(leaderless_sessions_) > node_count;
}

void StateLog::Poll() {
  store_->ReadRange({GetEntryKey(head_.next_entry()), std::string(kEndKey)},
                    [this](const auto& items) { OnRead(items); });
}

void StateLog::OnRead(const absl::StatusOr<std::vector<ConfigStore::Item>>& items) {
  const absl::Status status = items.ok() ? Follow(*items) : items.status();
  if (!status.ok() || delegate_.CountNodeSessions() <= 2 * head_.leader_session_count()) {
    isolation_start_ = runtime_.GetTime();
  }
  if (!status.ok()) {
    LogProblem(status);
    // An outage of the store is no evidence against the leader.
    unchanged_start_ = runtime_.GetTime();
  } else if (ShouldTakeOver()) {
    TakeOver();
    return;
  }
  poll_timer_.Start(kPollInterval);
}

absl::Status StateLog::Follow(const std::vector<ConfigStore::Item>& items) {
  control::Head head;
  const bool has_head = !items.empty() && items.back().key == kHeadKey;
  if (has_head && (!head.ParseFromString(items.back().value) || head.format_version() == 0 ||
                   head.format_version() > kMaxFormatVersion || head.bucket_count() == 0 ||
                   head.bucket_count() > kMaxBucketCount)) {
    return absl::DataLossError(
        fmt::format("{} is not in a format version from 1 to {}", kHeadKey, kMaxFormatVersion));
  }
  if (head.sequence() < head_.sequence()) {
    // A stale read or a store that went backwards. A takeover would fail its guard in the latter.
    runtime_.counters().Increment("controller_stale_reads");
    LogProblem(absl::DataLossError(
        fmt::format("read sequence {} after sequence {}", head.sequence(), head_.sequence())));
    return absl::OkStatus();
  }
  if (!has_head || items.back().value == head_value_) return absl::OkStatus();
  if (head_value_.empty()) {
    state_ = ClusterState(head.cluster_id(), head.bucket_count());
  } else if ((head.cluster_id() != head_.cluster_id() &&
              head.parent_cluster_id() != head_.cluster_id()) ||
             !IsInHistory(head, GetHistoryPoint())) {
    return absl::DataLossError("the store was wiped or restored while this controller was running");
  }

  uint64_t entry_index = std::max(head_.next_entry(), head.first_entry());
  if (entry_index + items.size() - 1 != head.next_entry()) {
    return absl::DataLossError(fmt::format("read {} log entries from {}; expected them up to {}",
                                           items.size() - 1, entry_index, head.next_entry()));
  }
  for (auto item = items.begin(); item + 1 != items.end(); ++item) {
    control::StateDelta delta;
    if (item->key != GetEntryKey(entry_index++) || !delta.ParseFromString(item->value) ||
        !state_.Apply(delta)) {
      return absl::DataLossError(fmt::format("log entry {} is malformed", entry_index - 1));
    }
    log_bytes_ += item->value.size();
  }
  AdoptHead(std::move(head), items.back().value);
  return absl::OkStatus();
}

bool StateLog::ShouldTakeOver() const {
  // A leader at this controller's own address is an earlier process, or an ambiguous takeover.
  return head_value_.empty() || head_.leader_address() == options_.advertise_address ||
         HaveMostNodesLostLeader() ||
         runtime_.GetTime() - unchanged_start_ >= takeover_timeout_ + GetStoreDelay() ||
         runtime_.GetTime() - isolation_start_ >= 2 * takeover_timeout_ + GetStoreDelay();
}

void StateLog::TakeOver() {
  control::Head head = head_;
  if (head_value_.empty()) {
    head.set_format_version(ClusterFormat().required_version);
    head.set_cluster_id(runtime_.GenerateRandom() | 1U);
    head.set_bucket_count(options_.bucket_count);
    head.set_initial_node_count(options_.initial_node_count);
  }
  head.set_sequence(head.sequence() + 1);
  head.set_leader_address(options_.advertise_address);
  head.set_leader_session_count(delegate_.CountNodeSessions());
  if (head.terms_size() >= kMaxTermCount) head.mutable_terms()->DeleteSubrange(0, 1);
  control::Head::Term& term = *head.add_terms();
  term.set_id(runtime_.GenerateRandom());
  term.set_first_sequence(head.sequence());

  std::string value = head.SerializeAsString();
  ConfigStore::Swap swap{std::string(kHeadKey), head_value_, {{std::string(kHeadKey), value}}};
  SendTimedSwap(std::move(swap), [this, head, value](const absl::StatusOr<bool>& result) {
    if (!result.value_or(false)) {
      poll_timer_.Start(kPollInterval);
      return;
    }
    if (head_value_.empty()) state_ = ClusterState(head.cluster_id(), head.bucket_count());
    AdoptHead(head, value);
    is_leader_ = has_live_leader_ = true;
    runtime_.counters().Increment("controller_takeovers");
    delegate_.OnElected();
  });
}

void StateLog::AdoptHead(control::Head head, std::string value) {
  if (head.first_entry() != head_.first_entry()) log_bytes_ = 0;
  last_problem_ = absl::OkStatus();
  state_.SetClusterId(head.cluster_id());
  // A standby takes the store's speed from each new head.
  if (head.leader_address() != options_.advertise_address) swap_duration_ = {};
  has_live_leader_ |= !head_value_.empty();
  const uint64_t old_term = GetHistoryPoint().term_id();
  head_ = std::move(head);
  // A node that has not heard of the new leader either repeats its report within a second.
  if (GetHistoryPoint().term_id() != old_term) leaderless_sessions_.clear();
  head_value_ = std::move(value);
  head_time_ = unchanged_start_ = runtime_.GetTime();
}

void StateLog::AdvanceCheckpoint(ClusterState& working_state, control::Head& next_head) {
  const size_t chunk_count = working_state.GetCheckpointChunkCount();
  const size_t load_factor =
      std::max((head_.next_entry() - head_.first_entry()) / (kCheckpointEntryCount + chunk_count),
               log_bytes_ / (kCheckpointBytesPerChunk * chunk_count));
  // A chunk would delay a failover's swap, so it rides on renewals unless those have been rare.
  if (load_factor < (working_state.HasChanges() ? 2U : 1U)) return;
  if (!checkpoint_) checkpoint_ = Checkpoint{head_.next_entry()};
  working_state.AddCheckpointChunk(checkpoint_->next_chunk_index++);
  if (checkpoint_->next_chunk_index < chunk_count) return;
  next_head.set_first_entry(checkpoint_->first_entry);
  checkpoint_.reset();
  runtime_.counters().Increment("controller_checkpoints");
}

void StateLog::Append(ClusterState& working_state) {
  PAIRKV_CHECK(CanAppend(), "sequence={}", head_.sequence());
  PendingSwap pending{head_, std::nullopt, {std::string(kHeadKey), head_value_}};
  pending.head.set_sequence(head_.sequence() + 1);
  pending.head.set_leader_session_count(delegate_.CountNodeSessions());
  pending.head.set_swap_duration_ms(static_cast<uint32_t>(ToMilliseconds(swap_duration_)));
  pending.head.set_format_version(working_state.format().required_version);
  pending.head.set_cluster_id(working_state.map().cluster_id());
  pending.head.set_parent_cluster_id(working_state.cluster_record().parent_cluster_id());
  AdvanceCheckpoint(working_state, pending.head);
  if (working_state.HasChanges()) {
    pending.delta = working_state.TakeDelta();
    pending.swap.puts.push_back(
        {GetEntryKey(head_.next_entry()), pending.delta->SerializeAsString()});
    log_bytes_ += pending.swap.puts.back().value.size();
    pending.head.set_next_entry(head_.next_entry() + 1);
  }
  if (pending.head.first_entry() != head_.first_entry()) {
    pending.swap.deletions.push_back({GetEntryKey(0), GetEntryKey(pending.head.first_entry())});
  }
  pending.swap.puts.push_back({std::string(kHeadKey), pending.head.SerializeAsString()});
  pending_ = std::move(pending);
  SendSwap();
}

void StateLog::SendTimedSwap(ConfigStore::Swap swap, ConfigStore::SwapCallback done) {
  store_->CompareAndSwap(
      std::move(swap), [this, start_time = runtime_.GetTime(),
                        done = std::move(done)](absl::StatusOr<bool> result) mutable {
        if (result.ok()) {
          const Duration duration = runtime_.GetTime() - start_time;
          swap_duration_ = std::min(duration, std::exchange(last_swap_duration_, duration));
        } else {
          LogProblem(result.status());
        }
        done(std::move(result));
      });
}

void StateLog::SendSwap() {
  SendTimedSwap(pending_->swap, [this](const auto& result) { OnSwapResult(result); });
}

void StateLog::OnSwapResult(const absl::StatusOr<bool>& result) {
  ConfigStore::Swap& swap = pending_->swap;
  if (!result.ok()) {
    runtime_.counters().Increment("controller_ambiguous_swaps");
    pending_->is_ambiguous = true;
    retry_timer_.Start(kRetryDelay);
  } else if (*result) {
    if (pending_->delta) {
      PAIRKV_CHECK(state_.Apply(*pending_->delta), "sequence={}", head_.sequence());
    }
    AdoptHead(std::move(pending_->head), std::move(swap.puts.back().value));
    pending_.reset();
    delegate_.OnStored();
  } else if (pending_->is_ambiguous && swap.expected_value != swap.puts.back().value) {
    // The old head is gone for good. A read could be stale, so a second swap, which changes
    // nothing, tests whether the new head replaced it.
    swap = {swap.guard_key, swap.puts.back().value, {swap.puts.back()}};
    SendSwap();
  } else {
    is_leader_ = false;
    pending_.reset();
    checkpoint_.reset();
    unchanged_start_ = isolation_start_ = runtime_.GetTime();
    runtime_.counters().Increment("controller_depositions");
    poll_timer_.Start({});
    delegate_.OnDeposed();
  }
}

void StateLog::LogProblem(const absl::Status& problem) {
  last_problem_ = problem;
  if (runtime_.GetTime() < next_log_time_) return;
  next_log_time_ = runtime_.GetTime() + 10s;
  spdlog::warn("configuration store: {}", problem.ToString());
}

}  // namespace pairkv
