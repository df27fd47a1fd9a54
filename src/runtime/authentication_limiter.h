// Bounds a resource, such as descriptors or TLS sessions, that connections hold before they have
// authenticated, and the time that a loop iteration spends on their TLS handshakes. See
// docs/security.md.
#ifndef PAIRKV_RUNTIME_AUTHENTICATION_LIMITER_H_
#define PAIRKV_RUNTIME_AUTHENTICATION_LIMITER_H_

#include <list>

#include "runtime/runtime.h"

namespace pairkv {

class AuthenticationLimiter {
 public:
  // A connection that holds the resource, waits for it, or does neither.
  class Entry {
   public:
    Entry() = default;
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    virtual ~Entry() { LeaveLimiter(); }

    void LeaveLimiter();

   private:
    friend class AuthenticationLimiter;

    // Must free the resource and fail the connection.
    virtual void OnEvicted() = 0;
    // The wait after AddWaiter or AddDialer has ended. Does its expensive work before it returns,
    // so that the time slice covers it.
    virtual void OnAdmitted() {}

    AuthenticationLimiter* limiter_ = nullptr;
    std::list<Entry*>* list_ = nullptr;
    std::list<Entry*>::iterator position_;
    Time start_time_{};
  };

  explicit AuthenticationLimiter(Runtime& runtime) : runtime_(runtime) {}

  size_t holder_count() const { return holders_.size(); }
  void AddHolder(Entry& entry) { AppendEntry(holders_, entry); }
  // Returns false, and evicts none, unless the oldest holder has been one for `min_age`.
  bool EvictOldestHolder(Duration min_age);
  // Makes `entry` a holder in a later loop iteration, once there are few. Each iteration spends one
  // TransportTuning::input_slice on admissions, after the input that its poll has returned.
  void AddWaiter(Entry& entry);
  // For a step of an outgoing handshake, which shares that slice but becomes no holder. One that
  // `has_started` precedes the other dialers, and all of them precede the waiters.
  void AddDialer(Entry& entry, bool has_started);

 private:
  void AppendEntry(std::list<Entry*>& list, Entry& entry);
  // Needs a dialer or a waiter. Returns null if the holders leave no room.
  Entry* AdmitNextEntry();
  void AdmitWaiters();

  Runtime& runtime_;
  std::list<Entry*> holders_;  // Both have the oldest first.
  std::list<Entry*> waiters_;
  std::list<Entry*> dialers_;  // In the order of their admission.
  Timer admission_timer_{runtime_, [this] { AdmitWaiters(); }};
  Timer eviction_timer_{runtime_, [this] { admission_timer_.Start(Duration::zero()); }};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_AUTHENTICATION_LIMITER_H_
