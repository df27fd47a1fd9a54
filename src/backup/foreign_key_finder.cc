#include "backup/foreign_key_finder.h"

#include <fmt/core.h>

#include <deque>
#include <utility>

#include "backup/json_lines.h"
#include "pairkv/client.h"

namespace pairkv {
namespace {

constexpr size_t kSearchTaskCount = 64;
constexpr Duration kSearchRetryDelay = std::chrono::milliseconds(50);

// Runs up to kSearchTaskCount tasks, each of which lists a page of keys or reads one key.
class ForeignKeyFinder {
 public:
  using SearchResult = absl::StatusOr<std::optional<std::string>>;

  ForeignKeyFinder(Runtime& runtime, ClientCore& client, const ForeignKeySearch& search)
      : runtime_(runtime), client_(client), search_(search) {}

  void Start(absl::AnyInvocable<void(SearchResult)> done) {
    done_ = std::move(done);
    for (BucketId bucket = 0; bucket < client_.GetMap().bucket_count(); ++bucket) {
      unlisted_pages_.push_back({bucket});
    }
    StartTasks();
  }

 private:
  struct PagePosition {
    BucketId bucket = 0;
    uint32_t min_hash = 0;
  };

  void StartTasks() {
    while (task_count_ < kSearchTaskCount && status_.ok() && !foreign_key_ &&
           read_count_ < search_.max_key_count &&
           !(unread_keys_.empty() && unlisted_pages_.empty())) {
      ++task_count_;
      const Time deadline = runtime_.GetTime() + search_.timeout;
      if (unread_keys_.empty()) {
        ListPage(unlisted_pages_.front(), deadline);
        unlisted_pages_.pop_front();
      } else {
        ++read_count_;
        ReadKey(unread_keys_.front(), deadline);
        unread_keys_.pop_front();
      }
    }
    if (task_count_ == 0)
      done_(foreign_key_ || status_.ok() ? SearchResult(foreign_key_) : status_);
  }

  void FinishTask() {
    --task_count_;
    StartTasks();
  }

  void RetryOrFail(Time deadline, const std::string& problem, Callback retry) {
    if (runtime_.GetTime() < deadline && status_.ok() && !foreign_key_) {
      runtime_.Schedule(kSearchRetryDelay, std::move(retry));
      return;
    }
    status_.Update(absl::UnavailableError("cannot check the cluster for other data: " + problem));
    FinishTask();
  }

  void ListPage(PagePosition position, Time deadline) {
    client_.QueryBucket(
        RequestKind::kScanKeys, position.bucket, EncodeToString(ListKeysBody{position.min_hash}),
        [this, position, deadline](const absl::StatusOr<std::string>& body) {
          KeyPage page;
          if (!body.ok() || !Decode(*body, page)) {
            return RetryOrFail(deadline,
                               fmt::format("bucket {}: {}", position.bucket,
                                           body.ok() ? "the reply is malformed"
                                                     : std::string(body.status().message())),
                               [this, position, deadline] { ListPage(position, deadline); });
          }
          std::ranges::move(page.items, std::back_inserter(unread_keys_));
          if (page.next_hash != 0) unlisted_pages_.push_back({position.bucket, page.next_hash});
          FinishTask();
        });
  }

  void ReadKey(const KeyPage::Item& item, Time deadline) {
    const OpCode code = item.type == ValueType::kHash ? OpCode::kHashGetAll : OpCode::kGet;
    client_.Execute(
        {{.code = code, .key = item.key}, {.code = OpCode::kGetTtl, .key = item.key}}, {},
        [this, item, deadline](const Result& result) {
          if (result.is_committed()) {
            const OperationResult& ttl = result.results[1];
            if (ttl.found && !search_.is_own(item.key, result.results[0], ttl.number >= 0)) {
              foreign_key_ = item.key;
            }
          } else if (result.error == ErrorCode::kWrongType) {
            // It was replaced since it was listed, perhaps by another process of the same load.
            unread_keys_.push_front(
                {item.key, item.type == ValueType::kHash ? ValueType::kString : ValueType::kHash});
          } else {
            return RetryOrFail(
                deadline,
                fmt::format("the read of key {} ended as {}", FormatJsonBytes(item.key),
                            GetOutcomeName(result.outcome)),
                [this, item, deadline] { ReadKey(item, deadline); });
          }
          FinishTask();
        });
  }

  Runtime& runtime_;
  ClientCore& client_;
  const ForeignKeySearch& search_;
  std::deque<PagePosition> unlisted_pages_;  // At most one for each bucket.
  std::deque<KeyPage::Item> unread_keys_;    // At most kSearchTaskCount pages.
  size_t task_count_ = 0;
  size_t read_count_ = 0;
  std::optional<std::string> foreign_key_;
  absl::Status status_;
  absl::AnyInvocable<void(SearchResult)> done_;
};

}  // namespace

absl::StatusOr<std::optional<std::string>> FindForeignKey(ClusterProbe& probe, ClientCore& client,
                                                          const ForeignKeySearch& search) {
  ForeignKeyFinder finder(probe.loop(), client, search);
  return probe.Await<ForeignKeyFinder::SearchResult>(
      [&](auto done) { finder.Start(std::move(done)); });
}

}  // namespace pairkv
