#include "runtime/poller.h"

#include <sys/socket.h>

#include <algorithm>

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

void Poller::Unwatch(int descriptor) {
  if (static_cast<size_t>(descriptor) >= entries_.size()) return;
  SetInterest(descriptor, {});
  ++entries_[descriptor].generation;
}

void Poller::WaitForEvents(Duration timeout) {
  // Room for every descriptor lets one iteration pass all ready input before any timer runs.
  events_.resize(entries_.size() + 1);
  int result = WaitOnce(timeout);
  while (result < 0) {
    PAIRKV_CHECK(errno == EINTR, "epoll_wait: errno={}", errno);
    result = WaitOnce(Duration::zero());
  }
  ready_count_ = static_cast<size_t>(result);
}

void Poller::DispatchEvents() {
  for (size_t index = 0; index < ready_count_; ++index) {
    const uint64_t token = events_[index].data.u64;
    const uint32_t flags = events_[index].events;
    const auto descriptor = static_cast<int>(token & UINT32_MAX);
    if (GetToken(descriptor) != token) continue;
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

int Poller::WaitOnce(Duration timeout) {
  const auto capacity = static_cast<int>(events_.size());
  if (has_epoll_pwait2_) {
    const timespec limit = absl::ToTimespec(absl::FromChrono(timeout));
    const int result = epoll_pwait2(epoll_.get(), events_.data(), capacity, &limit, nullptr);
    if (result >= 0 || errno == EINTR) return result;
    has_epoll_pwait2_ = false;  // Linux before 5.11, or a seccomp filter.
  }
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return epoll_wait(epoll_.get(), events_.data(), capacity, static_cast<int>(timeout_ms));
}

void Poller::ReceiveInput(int descriptor) {
  const size_t max_bytes =
      std::min(kReceiveBufferBytes, entries_[descriptor].watcher->GetMaxReceiveBytes());
  const ssize_t result = recv(descriptor, buffer_.get(), max_bytes, 0);
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return;
  entries_[descriptor].watcher->OnReceived(result < 0 ? -errno : result, buffer_.get());
}

}  // namespace pairkv
