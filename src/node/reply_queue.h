// The small replies of one loop iteration, so that their sessions are prefetched together.
#ifndef PAIRKV_NODE_REPLY_QUEUE_H_
#define PAIRKV_NODE_REPLY_QUEUE_H_

#include <span>
#include <vector>

#include "protocol/client_messages.h"

namespace pairkv {

// A reply that has waited for a commit finds its session, channel and connection out of the cache.
// See journal/instruction-count.md.
class ReplyQueue {
 public:
  struct Item {
    uint64_t session_id = 0;
    Reply reply;
  };

  // With more, the first prefetched lines would leave the cache before they are used.
  static constexpr size_t kMaxItemCount = 32;

  bool is_full() const { return items_.size() >= kMaxItemCount || bodies_.size() >= kMaxBodyBytes; }

  // Copies the body of `reply`.
  void AddReply(uint64_t session_id, const Reply& reply) {
    items_.push_back({session_id, reply});
    bodies_.Append(reply.body);
  }
  // The result is valid until the next change.
  std::span<const Item> ListReplies() {
    std::string_view bodies = bodies_.view();
    for (Item& item : items_) {
      item.reply.body = bodies.substr(0, item.reply.body.size());
      bodies.remove_prefix(item.reply.body.size());
    }
    return items_;
  }
  void Clear() {
    items_.clear();
    bodies_.Clear();
  }

 private:
  static constexpr size_t kMaxBodyBytes = size_t{16} << 10U;

  std::vector<Item> items_;  // Until ListReplies, only the size of each body is valid.
  ByteBuffer bodies_;
};

}  // namespace pairkv

#endif  // PAIRKV_NODE_REPLY_QUEUE_H_
