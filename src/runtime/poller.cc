#include "runtime/poller.h"

#include <sys/socket.h>

#include <algorithm>
#include <span>
#include <thread>

#include "absl/time/time.h"

namespace pairkv {

absl::StatusOr<std::unique_ptr<Poller>> Poller::Create() {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.is_open()) return MakeSystemError(errno, "epoll_create1");
  return std::make_unique<Poller>(std::move(epoll));
}

int Poller::Watch(int descriptor, Watcher& watcher, Interest interest) {
  if (static_cast<size_t>(descriptor) >= entries_.size()) entries_.resize(descriptor + 1);
  entries_[descriptor].watcher = &watcher;
  return SetInterest(descriptor, interest);
}

void Poller::WatchBusyDescriptor(int descriptor, Watcher& watcher) {
  Watch(descriptor, watcher, {});
  entries_[descriptor].interest.readable = true;
  polled_.insert(polled_.end() - 1, {.fd = descriptor, .events = POLLIN});
}

void Poller::Unwatch(int descriptor) {
  if (static_cast<size_t>(descriptor) >= entries_.size()) return;
  if (std::erase_if(polled_, [&](const pollfd& entry) { return entry.fd == descriptor; }) > 0) {
    entries_[descriptor].interest = {};
  }
  SetInterest(descriptor, {});
  ++entries_[descriptor].generation;
}

void Poller::WaitForEvents(Duration timeout) {
  PollDescriptors(polled_, timeout);
  CollectEvents();
}

void Poller::WaitForOtherEvents(Duration timeout) {
  for (pollfd& entry : polled_) entry.revents = POLLIN;
  PollDescriptors(std::span(polled_).last(1), timeout);
  CollectEvents();
}

void Poller::CollectEvents() {
  // Room for every descriptor lets one iteration pass all ready input before any timer runs.
  events_.resize(entries_.size() + 1);
  ready_count_ = 0;
  if (polled_.back().revents != 0) {
    const int result =
        epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), 0);
    PAIRKV_CHECK(result >= 0 || errno == EINTR, "epoll_wait: errno={}", errno);
    ready_count_ = static_cast<size_t>(std::max(result, 0));
  }
  for (const pollfd& entry : std::span(polled_).first(polled_.size() - 1)) {
    if (entry.revents != 0) events_[ready_count_++] = {EPOLLIN, {.u64 = GetToken(entry.fd)}};
  }
}

void Poller::DispatchEvents() {
  had_stream_events_ = false;
  for (size_t index = 0; index < ready_count_; ++index) {
    const uint64_t token = events_[index].data.u64;
    const uint32_t flags = events_[index].events;
    const auto descriptor = static_cast<int>(token & UINT32_MAX);
    if (GetToken(descriptor) != token) continue;
    had_stream_events_ |= !entries_[descriptor].interest.readable;
    if (entries_[descriptor].interest.receive && (flags & ~uint32_t{EPOLLOUT}) != 0) {
      if ((flags & EPOLLRDHUP) != 0) entries_[descriptor].watcher->OnPeerClosed();
      ReceiveInput(descriptor);
      if (GetToken(descriptor) != token) continue;
    }
    const Entry& entry = entries_[descriptor];
    if (entry.interest.readable ||
        (entry.interest.writable && (flags & ~uint32_t{EPOLLRDHUP}) != EPOLLIN)) {
      entry.watcher->OnReady();
    }
  }
  ready_count_ = 0;
}

uint64_t Poller::GetToken(int descriptor) const {
  return (uint64_t{entries_[descriptor].generation} << 32U) | static_cast<uint32_t>(descriptor);
}

int Poller::SetInterest(int descriptor, Interest interest) {
  Interest& current = entries_[descriptor].interest;
  if (interest == current) return 0;
  epoll_event event{};
  if (interest.readable || interest.receive) event.events |= EPOLLIN;
  if (interest.receive) event.events |= EPOLLRDHUP;
  if (interest.writable) event.events |= EPOLLOUT;
  event.data.u64 = GetToken(descriptor);
  // An empty interest removes the descriptor, because epoll reports errors unconditionally.
  int operation = current == Interest{} ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (event.events == 0) operation = EPOLL_CTL_DEL;
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) != 0) return errno;
  current = interest;
  return 0;
}

void Poller::PollDescriptors(std::span<pollfd> descriptors, Duration timeout) {
  timespec limit = absl::ToTimespec(absl::FromChrono(timeout));
  while (ppoll(descriptors.data(), descriptors.size(), &limit, nullptr) < 0) {
    if (errno != EINTR) {
      // RLIMIT_NOFILE has been lowered below their count, so each descriptor must be tried.
      std::this_thread::sleep_for(std::min<Duration>(timeout, std::chrono::milliseconds(1)));
      for (pollfd& entry : descriptors) entry.revents = POLLIN;
      return;
    }
    limit = {};
  }
}

void Poller::ReceiveInput(int descriptor) {
  const size_t max_bytes =
      std::min(kReceiveBufferBytes, entries_[descriptor].watcher->GetMaxReceiveBytes());
  const ssize_t result = recv(descriptor, buffer_.get(), max_bytes, 0);
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return;
  entries_[descriptor].watcher->OnReceived(result < 0 ? -errno : result, buffer_.get());
}

}  // namespace pairkv
