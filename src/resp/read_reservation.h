// Lets the callers that read a hot key's version, and then check it, do so one after another.
#ifndef PAIRKV_RESP_READ_RESERVATION_H_
#define PAIRKV_RESP_READ_RESERVATION_H_

#include <memory>
#include <string>
#include <vector>

#include "resp/command.h"
#include "resp/task_queue.h"

namespace pairkv::resp {

// A connection's GETV or WATCH of a hot key first waits for the key's reservation, which lasts
// until the connection's next write has ended. It only delays reads. See
// journal/bugs/bug-u8-resp-hot-keys.md.
class ReadReservation {
 public:
  // `on_wake` runs when a reply has ended the wait.
  ReadReservation(ServerState& server, TaskQueue& queue, Callback on_wake)
      : server_(server), queue_(queue), on_wake_(std::move(on_wake)) {}
  ReadReservation(const ReadReservation&) = delete;
  ReadReservation& operator=(const ReadReservation&) = delete;
  ~ReadReservation() { ReleaseKey(); }

  bool is_waiting() const { return state_ == State::kWaiting; }
  // Returns true if `first`, which is about to start and has `timeout` left, must wait.
  bool TryWait(const QueuedTask& first, Duration timeout);
  void StopWaiting() {
    if (is_waiting()) state_ = State::kBypassed;
  }
  // Precedes TaskQueue::AddTask.
  void OnTaskArrived(const Plan& plan);
  void OnTaskEnded(const Plan& plan, Outcome outcome);

 private:
  enum class State : uint8_t {
    kIdle,
    kWaiting,
    kBypassed,  // The queued tasks run without a reservation.
    kReading,   // This state and the next two hold the reservation.
    kAwaitingWrite,
    kWriting,
  };

  // After this many reservations in a row without a write, a connection counts as a reader.
  static constexpr uint32_t kMaxUnusedCount = 3;

  // Returns a hot key whose version the queued tasks read, or null if they should not wait.
  const std::string* FindHotKey() const;
  Duration GetMaxWriteDelay() const;
  void HandleReply(const Result& result);
  void RecordCheckedKeys(const Plan& plan);
  void UpdateCredits(bool has_failed);
  void HandleWriteTimeout();
  void ReleaseKey();

  ServerState& server_;
  TaskQueue& queue_;
  Callback on_wake_;
  const Duration grant_timeout_ = server_.options.tuning.max_reserved_write_delay;
  State state_ = State::kIdle;
  bool has_request_ = false;
  std::string key_;
  std::string id_;
  std::vector<std::string> checked_hot_keys_;  // By the latest write, until a write ends.
  Time resume_time_ = Time::min();             // No reservation is requested before it.
  Time read_time_{};  // The end of the read whose version the next write checks.
  Duration write_delay_ = grant_timeout_ / 8;    // From that read to the last such write.
  uint32_t unused_count_ = kMaxUnusedCount - 1;  // A new connection may only read.
  uint32_t failure_count_ = 0;                   // Consecutive writes with a failed check.
  Timer write_timer_{server_.runtime, [this] { HandleWriteTimeout(); }};
  // Callbacks hold a weak pointer to it.
  std::shared_ptr<ReadReservation*> self_ = std::make_shared<ReadReservation*>(this);
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_READ_RESERVATION_H_
