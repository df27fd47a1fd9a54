// Reads the feed of committed transactions from the nodes of a cluster.
#ifndef PAIRKV_FEED_FEED_READER_H_
#define PAIRKV_FEED_FEED_READER_H_

#include <memory>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "feed/feed_event.h"
#include "runtime/runtime.h"

namespace pairkv {

struct FeedReaderOptions {
  std::vector<std::string> seed_addresses;
  std::string password;  // Of Role::kAdmin.
  FeedPosition position;
  Duration poll_interval = std::chrono::milliseconds(100);
  uint32_t max_reply_bytes = uint32_t{4} << 20U;
  // Above this, the reader fetches only from the nodes that the oldest transactions wait for.
  size_t max_buffered_bytes = size_t{64} << 20U;
};

// A cluster has one reader, because the nodes drop what any reader has acknowledged. Another reader
// from the same position delivers the same transactions, but maybe in another valid order.
class FeedReader {
 public:
  // Its methods may call the reader's, but must not destroy it.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void OnBatch(FeedBatch batch) = 0;
  };

  FeedReader(Runtime& runtime, FeedReaderOptions options, Handler& handler);
  ~FeedReader();

  // Returns the position after the last batch.
  FeedPosition GetPosition() const;
  // Lets the nodes drop everything before `position`, which the consumer has stored durably. The
  // initial position counts as acknowledged.
  void Acknowledge(const FeedPosition& position);
  // While paused, the reader delivers nothing, and still sends acknowledgements.
  void SetPaused(bool is_paused);
  // Returns why the feed has not advanced for some seconds, or OK. The reader keeps trying. The
  // code is kFailedPrecondition if the feed is off, and otherwise that of a refused or failed
  // channel.
  absl::Status GetStatus() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace pairkv

#endif  // PAIRKV_FEED_FEED_READER_H_
