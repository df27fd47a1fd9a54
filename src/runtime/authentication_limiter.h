// Bounds a resource, such as descriptors or TLS sessions, that connections hold before they have
// authenticated. See docs/transport.md.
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
    // The wait after TryAdmit has ended, and the connection is a holder.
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
  // Makes `entry` a holder if there are few. Otherwise it returns false, and `entry` waits.
  bool TryAdmit(Entry& entry);

 private:
  void AppendEntry(std::list<Entry*>& list, Entry& entry);
  void AdmitWaiters();

  Runtime& runtime_;
  std::list<Entry*> holders_;  // Both have the oldest first.
  std::list<Entry*> waiters_;
  Timer admission_timer_{runtime_, [this] { AdmitWaiters(); }};
  Timer eviction_timer_{runtime_, [this] { AdmitWaiters(); }};
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_AUTHENTICATION_LIMITER_H_
