#include "runtime/timer_queue.h"

#include <algorithm>
#include <utility>

namespace pairkv {

TimerQueue::Id TimerQueue::Schedule(Time deadline, Callback callback) {
  const Id id = AllocateSlot(std::move(callback));
  const HeapEntry entry{deadline, next_sequence_++, static_cast<uint32_t>(id)};
  if (deadline < last_cutoff_ + kMinUnsortedDelay) {
    PushToHeap(entry);
  } else {
    slots_[entry.slot_index].entry_index = static_cast<uint32_t>(unsorted_.size());
    unsorted_.push_back(entry);
    unsorted_deadline_ = std::min(unsorted_deadline_, deadline);
  }
  return id;
}

TimerQueue::Id TimerQueue::Defer(Callback callback) {
  return deferred_.emplace_back(AllocateSlot(std::move(callback)));
}

void TimerQueue::Cancel(Id id) {
  if (IsPending(id)) ReleaseSlot(static_cast<uint32_t>(id));
}

void TimerQueue::CancelAll() {
  while (free_slots_.size() < slots_.size()) {
    for (uint32_t index = 0; index < slots_.size(); ++index) {
      if (slots_[index].callback) ReleaseSlot(index);
    }
  }
}

std::optional<Time> TimerQueue::GetNextDeadline() const {
  if (!heap_.empty()) return std::min(heap_.front().deadline, unsorted_deadline_);
  return unsorted_.empty() ? std::nullopt : std::optional(unsorted_deadline_);
}

void TimerQueue::RunExpired(Time cutoff, uint64_t sequence_limit) {
  last_cutoff_ = cutoff;
  if (unsorted_deadline_ <= cutoff) {
    for (const HeapEntry& entry : unsorted_) PushToHeap(entry);
    unsorted_.clear();
    unsorted_deadline_ = Time::max();
  }
  while (!heap_.empty() && heap_.front().deadline <= cutoff &&
         heap_.front().sequence < sequence_limit) {
    ReleaseSlot(heap_.front().slot_index)();
  }
}

void TimerQueue::RunDeferred() {
  // NOLINTNEXTLINE(modernize-loop-convert): the callbacks append to deferred_.
  for (size_t index = 0; index < deferred_.size(); ++index) {
    if (IsPending(deferred_[index])) ReleaseSlot(static_cast<uint32_t>(deferred_[index]))();
  }
  deferred_.clear();
}

TimerQueue::Id TimerQueue::AllocateSlot(Callback callback) {
  if (free_slots_.empty()) {
    free_slots_.push_back(static_cast<uint32_t>(slots_.size()));
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  slots_[index].callback = callback ? std::move(callback) : Callback([] {});
  return (Id{slots_[index].generation} << 32U) | index;
}

bool TimerQueue::IsPending(Id id) const {
  const auto index = static_cast<uint32_t>(id);
  return index < slots_.size() && slots_[index].generation == id >> 32U;
}

Callback TimerQueue::ReleaseSlot(uint32_t slot_index) {
  Slot& slot = slots_[slot_index];
  if (++slot.generation == 0) slot.generation = 1;
  if (slot.entry_index != kNoIndex) RemoveEntry(slot_index, slot.entry_index);
  slot.entry_index = kNoIndex;
  free_slots_.push_back(slot_index);
  return std::exchange(slot.callback, nullptr);
}

void TimerQueue::PushToHeap(const HeapEntry& entry) {
  heap_.emplace_back();
  InsertIntoHeap(heap_.size() - 1, entry);
}

void TimerQueue::RemoveEntry(uint32_t slot_index, uint32_t entry_index) {
  if (entry_index < unsorted_.size() && unsorted_[entry_index].slot_index == slot_index) {
    unsorted_[entry_index] = unsorted_.back();
    slots_[unsorted_.back().slot_index].entry_index = entry_index;
    unsorted_.pop_back();
    if (unsorted_.empty()) unsorted_deadline_ = Time::max();
    return;
  }
  const HeapEntry last = heap_.back();
  heap_.pop_back();
  if (entry_index < heap_.size()) InsertIntoHeap(entry_index, last);
}

void TimerQueue::InsertIntoHeap(size_t heap_index, HeapEntry entry) {
  while (heap_index > 0 && entry < heap_[(heap_index - 1) / 2]) {
    SetHeapEntry(heap_index, heap_[(heap_index - 1) / 2]);
    heap_index = (heap_index - 1) / 2;
  }
  for (size_t child = 2 * heap_index + 1; child < heap_.size(); child = 2 * heap_index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
    if (entry < heap_[child]) break;
    SetHeapEntry(heap_index, heap_[child]);
    heap_index = child;
  }
  SetHeapEntry(heap_index, entry);
}

void TimerQueue::SetHeapEntry(size_t heap_index, const HeapEntry& entry) {
  heap_[heap_index] = entry;
  slots_[entry.slot_index].entry_index = static_cast<uint32_t>(heap_index);
}

}  // namespace pairkv
