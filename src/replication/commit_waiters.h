// The callbacks that wait for one replication batch.
#ifndef PAIRKV_REPLICATION_COMMIT_WAITERS_H_
#define PAIRKV_REPLICATION_COMMIT_WAITERS_H_

#include <array>
#include <bit>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/byte_buffer.h"
#include "common/prefetch.h"
#include "replication/messages.h"

namespace pairkv {

enum class CommitStatus {
  kCommitted,
  kMismatched,  // Committed, but the backup's copy differs; only after CompareCopies.
  kEpochEnded,  // The entries may or may not survive into the next epoch.
};

// It is stored as bytes, so it owns nothing. The data that it needs is its payload.
template <typename T>
concept CommitCallback = std::is_trivially_copyable_v<T> &&
    std::is_invocable_v<const T&, CommitStatus, std::string_view>;

// A queue that packs callbacks and their payloads into one buffer. A waiter runs milliseconds after
// it was added, when it has left the cache, and one buffer is read much faster than two allocations
// for each waiter. See journal/cache-misses.md.
class CommitWaiters {
 private:
  struct Header {
    BucketEpoch bucket;
    size_t body_bytes = 0;  // The body is the callback followed by the payload.
    void (*call)(std::string_view body, const std::string* large_payload,
                 CommitStatus status) = nullptr;
    bool has_large_payload = false;  // It is the next of `large_payloads_`, and not in the body.
  };
  // A buffer that grows by doubling would take three times the size of such payloads.
  static constexpr size_t kMinLargePayloadBytes = size_t{64} << 10U;

 public:
  class Waiter {
   public:
    const BucketEpoch& bucket() const { return header_.bucket; }
    // Frees a large payload afterwards, so that the reply of the next waiter can reuse its memory.
    void Call(CommitStatus status) const {
      header_.call(body_, large_payload_.get(), status);
      if (large_payload_) std::string().swap(*large_payload_);
    }

   private:
    friend class CommitWaiters;
    Header header_;
    std::string_view body_;
    std::shared_ptr<std::string> large_payload_;
  };

  bool empty() const { return records_.empty(); }
  size_t byte_count() const { return records_.size(); }
  // These two are as in ByteBuffer.
  void PrefetchSpace(size_t byte_count) const { records_.PrefetchSpace(byte_count); }
  void Reset(size_t max_capacity) {
    records_.Reset(max_capacity);
    large_payloads_.clear();
  }

  template <CommitCallback Done>
  void Add(const BucketEpoch& bucket, std::string_view payload, const Done& done) {
    const bool is_large = payload.size() >= kMinLargePayloadBytes;
    if (is_large)
      large_payloads_.push_back(std::make_shared<std::string>(std::exchange(payload, {})));
    records_.AppendObject(Header{bucket, sizeof(done) + payload.size(), &CallBody<Done>, is_large});
    records_.AppendObject(done);
    records_.Append(payload);
    records_.PrefetchNextAppend();
  }
  void Add(const Waiter& waiter) {
    records_.AppendObject(waiter.header_);
    records_.Append(waiter.body_);
    if (waiter.large_payload_) large_payloads_.push_back(waiter.large_payload_);
  }
  void TakeAll(CommitWaiters& other) {
    records_.Append(other.records_.view());
    other.records_.Clear();
    large_payloads_.insert(large_payloads_.end(), other.large_payloads_.begin(),
                           other.large_payloads_.end());
    other.large_payloads_.clear();
  }

  // Calls `visit` with each Waiter in order. It must not change this queue.
  template <typename Visitor>
  void Visit(const Visitor& visit) const {
    std::string_view records = records_.view();
    PrefetchString(records);
    size_t large_index = 0;
    for (Waiter waiter; !records.empty();) {
      waiter.header_ = LoadObject<Header>(records);
      waiter.body_ = records.substr(sizeof(Header), waiter.header_.body_bytes);
      records.remove_prefix(sizeof(Header) + waiter.body_.size());
      waiter.large_payload_ =
          waiter.header_.has_large_payload ? large_payloads_[large_index++] : nullptr;
      visit(waiter);
    }
  }

 private:
  template <typename T>
  static T LoadObject(std::string_view bytes) {
    std::array<char, sizeof(T)> aligned_bytes;
    std::memcpy(aligned_bytes.data(), bytes.data(), sizeof(T));
    return std::bit_cast<T>(aligned_bytes);
  }
  template <typename Done>
  static void CallBody(std::string_view body, const std::string* large_payload,
                       CommitStatus status) {
    LoadObject<Done>(body)(status, large_payload != nullptr ? std::string_view(*large_payload)
                                                            : body.substr(sizeof(Done)));
  }

  ByteBuffer records_;
  std::vector<std::shared_ptr<std::string>> large_payloads_;
};

}  // namespace pairkv

#endif  // PAIRKV_REPLICATION_COMMIT_WAITERS_H_
