#include "resp/read_reservation.h"

#include <algorithm>
#include <utility>

#include "protocol/provisional_version.h"
#include "protocol/read_reservation.h"

namespace pairkv::resp {
namespace {

// A longer queue is not the read phase of one caller.
constexpr size_t kMaxReservedTaskCount = 64;
constexpr size_t kMaxCheckedKeyCount = 8;

bool IsGranted(const Result& result) { return result.current.number == kReadReservationGranted; }

std::vector<Operation> BuildRequest(const std::string& key, const std::string& id) {
  return {{.code = OpCode::kCheckVersion, .key = key, .field = id, .number = kImpossibleVersion}};
}

CallOptions BuildOptions(bool acquires, Duration timeout = {}) {
  return {.retry_conflicts = false,
          .timeout = timeout,
          .single_attempt = true,
          .retries_failed_check = true,
          .rereads_keys = acquires,
          .locks_keys = true};
}

void SendRelease(ClientCore& client, const std::string& key, const std::string& id) {
  client.Execute(BuildRequest(key, id), BuildOptions(/*acquires=*/false), [](const Result&) {});
}

}  // namespace

bool ReadReservation::TryWait(const QueuedTask& first, Duration timeout) {
  if (state_ != State::kIdle || !first.task.plan.reads_versions || has_request_ ||
      unused_count_ >= kMaxUnusedCount || timeout < server_.options.reply_timeout / 2 ||
      write_delay_ > GetMaxWriteDelay() || server_.runtime.GetTime() < resume_time_) {
    return false;
  }
  const std::string* key = FindHotKey();
  if (key == nullptr) return false;
  server_.runtime.counters().Increment("resp_read_reservations");
  server_.reservation_credits.ChargeReservation(*key);
  key_ = *key;
  id_ = EncodeToString(server_.runtime.GenerateRandom());
  state_ = State::kWaiting;
  has_request_ = true;
  server_.client.Execute(BuildRequest(key_, id_), BuildOptions(/*acquires=*/true, timeout / 2),
                         [weak_self = std::weak_ptr(self_), &client = server_.client, key = key_,
                          id = id_](const Result& result) {
                           if (const auto self = weak_self.lock()) {
                             return (*self)->HandleReply(result);
                           }
                           if (IsGranted(result)) SendRelease(client, key, id);
                         });
  return true;
}

const std::string* ReadReservation::FindHotKey() const {
  if (queue_.tasks().size() > kMaxReservedTaskCount) return nullptr;
  const std::string* hot_key = nullptr;
  for (const QueuedTask& queued : queue_.tasks()) {
    const Plan& plan = queued.task.plan;
    if (plan.has_writes || server_.NeedsSuspectBucket(plan)) return nullptr;
    if (!plan.reads_versions) continue;
    for (const Operation& operation : plan.operations) {
      // Callers with the same hot keys must choose the same one.
      if ((hot_key == nullptr || operation.key < *hot_key) &&
          server_.client.GetKeyWriteRate(operation.key) > 0 &&
          server_.reservation_credits.HasCredit(operation.key)) {
        hot_key = &operation.key;
      }
    }
  }
  return hot_key;
}

// A slow caller delays the others only when it would starve otherwise.
Duration ReadReservation::GetMaxWriteDelay() const {
  return failure_count_ < 2 ? grant_timeout_ : 3 * grant_timeout_;
}

void ReadReservation::HandleReply(const Result& result) {
  has_request_ = false;
  if (state_ == State::kWaiting) {
    state_ = IsGranted(result) ? State::kReading : State::kBypassed;
    on_wake_();
  } else if (IsGranted(result)) {
    SendRelease(server_.client, key_, id_);
  }
}

void ReadReservation::OnTaskArrived(const Plan& plan) {
  // Several callers may share the connection, and this one must not wait for the key of another.
  StopWaiting();
  if (state_ == State::kBypassed && queue_.empty()) state_ = State::kIdle;
  if (!plan.has_writes) return;
  if (plan.is_multi &&
      std::ranges::count(plan.operations, OpCode::kCheckVersion, &Operation::code) > 0) {
    unused_count_ = 0;
    RecordCheckedKeys(plan);
    write_delay_ = server_.runtime.GetTime() - read_time_;
  }
  if (state_ >= State::kReading && server_.NeedsSuspectBucket(plan)) ReleaseKey();
  if (state_ >= State::kReading) state_ = State::kWriting;
  write_timer_.Stop();
}

void ReadReservation::OnTaskEnded(const Plan& plan, Outcome outcome) {
  if (plan.has_writes) {
    const bool has_failed = outcome == Outcome::kCheckFailed;
    failure_count_ = has_failed ? failure_count_ + 1 : 0;
    UpdateCredits(has_failed);
    if (plan.GetWatchCheckCount() > 0) {
      // A failed WATCH has the reservation already.
      resume_time_ = has_failed ? server_.runtime.GetTime() + grant_timeout_ : Time::min();
    }
    return ReleaseKey();
  }
  if (state_ == State::kReading) {
    state_ = State::kAwaitingWrite;
    write_timer_.Start(std::min(2 * write_delay_ + grant_timeout_ / 8, GetMaxWriteDelay()));
  } else if (state_ > State::kReading || !plan.reads_versions) {
    return;
  }
  read_time_ = server_.runtime.GetTime();
}

void ReadReservation::RecordCheckedKeys(const Plan& plan) {
  checked_hot_keys_.clear();
  for (const Operation& operation : plan.operations) {
    if (operation.code == OpCode::kCheckVersion && checked_hot_keys_.size() < kMaxCheckedKeyCount &&
        server_.client.GetKeyWriteRate(operation.key) > 0) {
      checked_hot_keys_.push_back(operation.key);
    }
  }
  // Callers that only check a key do not make each other fail.
  std::erase_if(checked_hot_keys_, [&](const std::string& key) {
    return std::ranges::none_of(plan.operations, [&](const Operation& operation) {
      return IsWrite(operation.code) && operation.key == key;
    });
  });
}

void ReadReservation::UpdateCredits(bool has_failed) {
  for (const std::string& key : std::exchange(checked_hot_keys_, {})) {
    if (state_ >= State::kReading && key == key_) {
      server_.reservation_credits.RecordUsedReservation(key);
    } else if (has_failed) {
      server_.reservation_credits.RecordFailedCheck(key);
    }
  }
}

void ReadReservation::HandleWriteTimeout() {
  ++unused_count_;
  ReleaseKey();
  state_ = State::kBypassed;
}

void ReadReservation::ReleaseKey() {
  if (state_ < State::kReading) return;
  state_ = State::kIdle;
  write_timer_.Stop();
  SendRelease(server_.client, key_, id_);
}

}  // namespace pairkv::resp
