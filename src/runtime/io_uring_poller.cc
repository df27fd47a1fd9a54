// The Poller on io_uring: multishot receives into shared buffers, and one system call for all
// sends of an iteration. It needs Linux 6.0.
#include <liburing.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <vector>

#include "runtime/file_descriptor.h"
#include "runtime/poller.h"

namespace pairkv {
namespace {

constexpr unsigned kSubmissionCount = 256;
constexpr unsigned kCompletionCount = 4096;
constexpr unsigned kBufferCount = 512;
constexpr unsigned kBufferBytes = 8192;

class IoUringPoller final : public Poller {
 public:
  ~IoUringPoller() override {
    if (has_ring_) io_uring_queue_exit(&ring_);
  }

  absl::Status Initialize() {
    io_uring_params parameters{};
    parameters.flags = IORING_SETUP_CQSIZE | IORING_SETUP_COOP_TASKRUN | IORING_SETUP_SUBMIT_ALL;
    parameters.cq_entries = kCompletionCount;
    int result = io_uring_queue_init_params(kSubmissionCount, &ring_, &parameters);
    if (result < 0) return MakeSystemError(-result, "io_uring_setup");
    has_ring_ = true;
    io_uring_buf_reg registration{};
    registration.ring_addr = reinterpret_cast<uintptr_t>(buffer_ring_.data());
    registration.ring_entries = kBufferCount;
    result = io_uring_register_buf_ring(&ring_, &registration, 0);
    if (result < 0) return MakeSystemError(-result, "io_uring_register_buf_ring");
    for (unsigned index = 0; index < kBufferCount; ++index) ProvideBuffer(index);
    return absl::OkStatus();
  }

  int Watch(int descriptor, Watcher& watcher, Interest interest) override {
    if (static_cast<size_t>(descriptor) >= entries_.size()) entries_.resize(descriptor + 1);
    Entry& entry = entries_[descriptor];
    entry.watcher = &watcher;
    if (entry.is_requested[kReceive] && !interest.receive) CancelRequest(descriptor, kReceive);
    entry.is_requested = {interest.readable, interest.writable, interest.receive};
    changed_descriptors_.push_back(descriptor);
    return 0;
  }

  void Unwatch(int descriptor) override {
    if (static_cast<size_t>(descriptor) >= entries_.size()) return;
    for (const Operation operation : kWatchOperations) CancelRequest(descriptor, operation);
    io_uring_submit(&ring_);  // A request keeps the file open.
    entries_[descriptor] = {.generation = entries_[descriptor].generation + 1};
  }

  size_t Wait(Duration timeout) override {
    for (const int descriptor : changed_descriptors_) ArmRequests(descriptor);
    changed_descriptors_.clear();
    if (events_.empty() && timeout > Duration::zero()) {
      __kernel_timespec limit{timeout.count() / 1'000'000, timeout.count() % 1'000'000 * 1000};
      io_uring_cqe* completion = nullptr;
      io_uring_submit_and_wait_timeout(&ring_, &completion, 1, &limit, nullptr);
    } else {
      io_uring_submit_and_get_events(&ring_);
    }
    CollectCompletions();
    return events_.size();
  }

  void DispatchEvents() override {
    for (const Event& event : events_) DispatchEvent(event);
    events_.clear();
  }

  void Send(int descriptor, std::string_view bytes) override {
    io_uring_sqe* submission = GetSubmission();
    io_uring_prep_send(submission, descriptor, bytes.data(),
                       std::min<size_t>(bytes.size(), INT32_MAX), MSG_NOSIGNAL | MSG_DONTWAIT);
    submission->user_data = GetToken(descriptor, kSend);
    ++pending_send_count_;
  }

  void CompleteSends() override {
    while (pending_send_count_ > 0) {
      io_uring_submit_and_wait(&ring_, 1);
      CollectCompletions();
    }
  }

 private:
  enum Operation : uint8_t { kPollReadable, kPollWritable, kReceive, kSend, kCancel };
  static constexpr std::array kWatchOperations{kPollReadable, kPollWritable, kReceive};

  struct Entry {
    Watcher* watcher = nullptr;
    uint32_t generation = 0;
    std::array<bool, kWatchOperations.size()> is_requested{};
    std::array<bool, kWatchOperations.size()> is_armed{};
  };
  struct Event {
    uint64_t token;
    int result;
    uint32_t flags;

    Operation GetOperation() const { return static_cast<Operation>(token & 7U); }
    int GetDescriptor() const { return static_cast<int>((token & UINT32_MAX) >> 3U); }
  };

  uint64_t GetToken(int descriptor, Operation operation) const {
    return (uint64_t{entries_[descriptor].generation} << 32U) |
           (static_cast<uint32_t>(descriptor) << 3U) | operation;
  }

  bool IsCurrent(const Event& event) const {
    return GetToken(event.GetDescriptor(), event.GetOperation()) == event.token;
  }

  io_uring_sqe* GetSubmission() {
    while (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
    return io_uring_get_sqe(&ring_);
  }

  void ProvideBuffer(unsigned index) {
    auto* ring = reinterpret_cast<io_uring_buf_ring*>(buffer_ring_.data());
    // Not io_uring_buf_ring_add: some kernel headers give `bufs` a wrong offset in C++.
    io_uring_buf& buffer = buffer_ring_[ring->tail % kBufferCount];
    buffer.addr = reinterpret_cast<uintptr_t>(buffers_[index].data());
    buffer.len = kBufferBytes;
    buffer.bid = static_cast<uint16_t>(index);
    io_uring_buf_ring_advance(ring, 1);
  }

  void ArmRequests(int descriptor) {
    Entry& entry = entries_[descriptor];
    for (const Operation operation : kWatchOperations) {
      if (!entry.is_requested[operation] || std::exchange(entry.is_armed[operation], true))
        continue;
      io_uring_sqe* submission = GetSubmission();
      if (operation == kReceive) {
        io_uring_prep_recv_multishot(submission, descriptor, nullptr, 0, 0);
        submission->flags |= IOSQE_BUFFER_SELECT;
        submission->buf_group = 0;
      } else {
        io_uring_prep_poll_add(submission, descriptor,
                               operation == kPollReadable ? POLLIN : POLLOUT);
      }
      submission->user_data = GetToken(descriptor, operation);
    }
  }

  void CancelRequest(int descriptor, Operation operation) {
    if (!entries_[descriptor].is_armed[operation]) return;
    io_uring_sqe* submission = GetSubmission();
    io_uring_prep_cancel64(submission, GetToken(descriptor, operation), 0);
    submission->user_data = kCancel;
  }

  void CollectCompletions() {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      const Event event{completion->user_data, completion->res, completion->flags};
      io_uring_cqe_seen(&ring_, completion);
      if (event.GetOperation() == kSend) {
        --pending_send_count_;
        if (IsCurrent(event)) entries_[event.GetDescriptor()].watcher->OnSent(event.result);
      } else if (event.GetOperation() != kCancel) {
        events_.push_back(event);
      }
    }
  }

  void DispatchEvent(const Event& event) {
    const Operation operation = event.GetOperation();
    const unsigned buffer_index = event.flags >> IORING_CQE_BUFFER_SHIFT;
    if (IsCurrent(event)) {
      Entry& entry = entries_[event.GetDescriptor()];
      if ((event.flags & IORING_CQE_F_MORE) == 0) {
        entry.is_armed[operation] = false;
        changed_descriptors_.push_back(event.GetDescriptor());
      }
      const bool is_interrupted = event.result == -ECANCELED || event.result == -ENOBUFS;
      if (!is_interrupted && operation == kReceive) {
        entry.watcher->OnReceived(event.result, buffers_[buffer_index].data());
      } else if (!is_interrupted && entry.is_requested[operation]) {
        entry.watcher->OnReady();
      }
    }
    if ((event.flags & IORING_CQE_F_BUFFER) != 0) ProvideBuffer(buffer_index);
  }

  alignas(4096) std::array<io_uring_buf, kBufferCount> buffer_ring_{};
  std::array<std::array<char, kBufferBytes>, kBufferCount> buffers_;
  io_uring ring_{};
  bool has_ring_ = false;
  std::vector<Entry> entries_;  // Indexed by descriptor.
  std::vector<int> changed_descriptors_;
  std::vector<Event> events_;
  size_t pending_send_count_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Poller>> CreateIoUringPoller() {
  auto poller = std::make_unique_for_overwrite<IoUringPoller>();
  if (absl::Status status = poller->Initialize(); !status.ok()) return status;
  return poller;
}

}  // namespace pairkv
