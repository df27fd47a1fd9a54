// Timers and deferred callbacks in a slab, so that adding and cancelling one allocates nothing.
#ifndef PAIRKV_RUNTIME_TIMER_QUEUE_H_
#define PAIRKV_RUNTIME_TIMER_QUEUE_H_

#include <optional>
#include <vector>

#include "common/types.h"

namespace pairkv {

class TimerQueue {
 public:
  using Id = uint64_t;  // The slot's generation, which is never 0, and its index.

  Id Schedule(Time deadline, Callback callback);
  Id Defer(Callback callback);
  void Cancel(Id id);
  // Destroys all callbacks. Their destructors may use this queue.
  void CancelAll();

  bool has_deferred() const { return !deferred_.empty(); }
  uint64_t next_sequence() const { return next_sequence_; }
  // May be the deadline of a timer that was cancelled, but is never later than a pending one.
  std::optional<Time> GetNextDeadline() const;

  // Runs the timers with a deadline up to `cutoff` that were scheduled before next_sequence()
  // reached `sequence_limit`, ordered by deadline and then by sequence.
  void RunExpired(Time cutoff, uint64_t sequence_limit);
  // Runs deferred callbacks in order until none is left.
  void RunDeferred();

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;
  // Most timers with at least this delay are timeouts that are cancelled long before, so they enter
  // the heap only when the first of them is due.
  static constexpr Duration kMinUnsortedDelay = std::chrono::milliseconds(30);

  struct Slot {
    Callback callback;
    uint32_t generation = 1;
    uint32_t entry_index = kNoIndex;  // In `unsorted_` or `heap_`. A deferred callback has none.
  };
  struct HeapEntry {
    Time deadline;
    uint64_t sequence;
    uint32_t slot_index;

    bool operator<(const HeapEntry& other) const {
      return deadline != other.deadline ? deadline < other.deadline : sequence < other.sequence;
    }
  };

  Id AllocateSlot(Callback callback);
  bool IsPending(Id id) const;
  Callback ReleaseSlot(uint32_t slot_index);
  void PushToHeap(const HeapEntry& entry);
  void RemoveEntry(uint32_t slot_index, uint32_t entry_index);
  // Stores `entry` at the vacant `heap_index`, or above or below it as the order requires.
  void InsertIntoHeap(size_t heap_index, HeapEntry entry);
  void SetHeapEntry(size_t heap_index, const HeapEntry& entry);

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::vector<HeapEntry> heap_;
  std::vector<HeapEntry> unsorted_;
  Time unsorted_deadline_ =
      Time::max();  // At most each in `unsorted_`; the maximum if it is empty.
  Time last_cutoff_{};
  std::vector<Id> deferred_;
  uint64_t next_sequence_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_TIMER_QUEUE_H_
