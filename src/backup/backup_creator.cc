#include "backup/backup_creator.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "backup/backup_reader.h"

namespace pairkv {
namespace {
constexpr Duration kPageTimeout = std::chrono::seconds(5);
constexpr size_t kMaxCutCount = 50;
// Each cut may add most of a node's data to the file.
constexpr size_t kMaxStalledCutCount = 4;
// A refused password fails the backup unless some node accepts it within this time. The address of
// a stopped node may belong to another cluster.
constexpr Duration kPasswordTimeout = std::chrono::seconds(3);
}  // namespace

BackupCreator::NodeRead::NodeRead(BackupCreator& creator, NodeId node)
    : pacing_timer(creator.runtime_, [&creator, node] { creator.RequestPage(node); }),
      timeout_timer(creator.runtime_, [&creator, node] {
        creator.channels_.CloseChannel(node);
        creator.EndRead(node, "it stopped answering");
      }) {}

BackupCreator::BackupCreator(Runtime& runtime, CreateOptions options, BackupWriter& writer,
                             DoneCallback done)
    : runtime_(runtime),
      options_(std::move(options)),
      writer_(writer),
      done_(std::move(done)),
      channels_(runtime, options_.seed_addresses, options_.password, *this),
      coordinator_(runtime, channels_, options_.max_hold,
                   [this](const ClusterCut& cut) { OnCut(cut); }),
      password_timer_(runtime,
                      [this] {
                        if (channels_.cluster_id() == 0) FinishBackup(password_refusal_);
                      }),
      cut_timeout_timer_(
          runtime,
          [this] {
            FinishBackup(absl::UnavailableError(fmt::format("no consistent cut within {} s: {}",
                                                            ToMilliseconds(options_.timeout) / 1000,
                                                            coordinator_.last_failure())));
          }),
      finish_timer_(runtime, [this] { FinishCut(); }) {
  StartCut();
}

CreateProgress BackupCreator::GetProgress() const {
  CreateProgress progress = progress_;
  progress.hold_count = coordinator_.hold_count();
  if (progress.is_waiting_for_cut) progress.last_failure = coordinator_.last_failure();
  return progress;
}

bool BackupCreator::OnNodeMessage(NodeId node, MessageType type, std::string_view payload) {
  if (CutReply reply; type == MessageType::kCutReply && Decode(payload, reply)) {
    coordinator_.OnReply(node, reply);
    return true;
  }
  SnapshotPage page;
  if (type != MessageType::kSnapshotPage || !Decode(payload, page)) return false;
  const auto read = reads_.find(node);
  if (read == reads_.end() || !read->second.is_running || page.id != read->second.request_id) {
    return true;
  }
  return OnPage(node, read->second, page);
}

void BackupCreator::OnNodeFragment(NodeId node) {
  const auto read = reads_.find(node);
  if (read == reads_.end() || !read->second.is_running) return;
  read->second.timeout_timer.Stop();
  read->second.timeout_timer.Start(kPageTimeout);
}

void BackupCreator::OnNodeClosed(NodeId node, const absl::Status& reason) {
  if (absl::IsPermissionDenied(reason)) {
    password_refusal_ = reason;
    password_timer_.Start(kPasswordTimeout);
  }
  coordinator_.OnNodeClosed(node, reason);
  if (reads_.contains(node)) EndRead(node, std::string(reason.message()));
}

void BackupCreator::StartCut() {
  progress_.is_waiting_for_cut = true;
  cut_timeout_timer_.Start(options_.timeout);
  coordinator_.StartCut();
}

void BackupCreator::OnCut(const ClusterCut& cut) {
  cut_timeout_timer_.Stop();
  if (absl::Status status = writer_.SetCluster(channels_.cluster_id(), cut.bucket_count);
      !status.ok()) {
    return FinishBackup(std::move(status));
  }
  ++progress_.cut_count;
  progress_.is_waiting_for_cut = false;
  progress_.bucket_count = cut.bucket_count;
  progress_.read_bucket_count = 0;
  progress_.hold_duration = cut.hold_duration;
  cut_unix_time_ms_ = cut.unix_time_ms;
  for (const auto& [node, buckets] : cut.node_buckets) {
    std::vector<PageRequest::Item> items;
    items.reserve(buckets.size());
    for (const BucketId bucket : buckets) items.push_back({bucket, writer_.GetDeltaBase(bucket)});
    reads_.try_emplace(node, *this, node).first->second.buckets = buckets;
    RequestPage(node, std::move(items));
  }
}

void BackupCreator::RequestPage(NodeId node, std::vector<PageRequest::Item> items) {
  NodeRead& read = reads_.at(node);
  read.request_id = next_request_id_++;
  read.request_time = runtime_.GetTime();
  read.timeout_timer.Start(kPageTimeout);
  channels_.SendRequest(node, PageRequest{read.request_id, options_.page_bytes, std::move(items)});
}

bool BackupCreator::OnPage(NodeId node, NodeRead& read, const SnapshotPage& page) {
  read.timeout_timer.Stop();
  progress_.received_bytes += page.chunks.size();
  for (Decoder decoder(page.chunks); !decoder.empty();) {
    SnapshotChunk chunk;
    if (!decoder.Read(chunk) || chunk.kind > ChunkKind::kLastSummaryPart ||
        read.finished_count == read.buckets.size() ||
        chunk.bucket != read.buckets[read.finished_count]) {
      return false;
    }
    (chunk.kind == ChunkKind::kRecords ? read.records : read.encoded_summary).append(chunk.records);
    LargeSummary large;
    const bool has_large_summary = chunk.kind == ChunkKind::kLastSummaryPart;
    const bool is_malformed = has_large_summary && !Decode(read.encoded_summary, large);
    if (has_large_summary) chunk.summary = std::move(large.summary);
    if (is_malformed) {
      return false;
    }
    if (chunk.kind == ChunkKind::kLost) {
      has_lost_snapshot_ = true;
      progress_.last_failure =
          fmt::format("node {} lost its snapshot of bucket {}", node, chunk.bucket);
    } else if (!chunk.summary) {
      continue;
    } else if (const auto records = ParseRecords(read.records);
               records && HasIncompleteRestore(*records)) {
      FinishBackup(absl::FailedPreconditionError(fmt::format(
          "the restore of bucket {} is incomplete; let `pairkv backup restore` finish first",
          chunk.bucket)));
      return true;
    } else if (absl::Status status = writer_.AddBucket(chunk.bucket, chunk.is_delta, read.records,
                                                       *std::move(chunk.summary));
               status.ok()) {
      ++progress_.read_bucket_count;
    } else {
      FinishBackup(std::move(status));
      return true;
    }
    ++read.finished_count;
    read.records.clear();
    read.encoded_summary.clear();
  }
  if (page.chunks.empty()) {
    EndRead(node, "it dropped the cut");
  } else {
    const Duration interval(page.chunks.size() * 1'000'000 / options_.node_bytes_per_second);
    read.pacing_timer.Start(
        std::max(Duration::zero(), read.request_time + interval - runtime_.GetTime()));
  }
  return true;
}

void BackupCreator::EndRead(NodeId node, std::string_view failure) {
  NodeRead& read = reads_.at(node);
  if (!std::exchange(read.is_running, false)) return;
  read.pacing_timer.Stop();
  read.timeout_timer.Stop();
  if (read.finished_count < read.buckets.size()) {
    progress_.last_failure = fmt::format("the read from node {} failed: {}", node, failure);
  }
  if (std::ranges::none_of(reads_, [](const auto& item) { return item.second.is_running; })) {
    finish_timer_.Defer();
  }
}

void BackupCreator::FinishCut() {
  reads_.clear();
  if (!done_) return;
  const bool is_stalled = std::exchange(has_lost_snapshot_, false) &&
                          progress_.read_bucket_count <= max_read_bucket_count_;
  stalled_cut_count_ = is_stalled ? stalled_cut_count_ + 1 : 0;
  max_read_bucket_count_ = std::max(max_read_bucket_count_, progress_.read_bucket_count);
  if (progress_.read_bucket_count == progress_.bucket_count) {
    FinishBackup(writer_.Finish(runtime_.GenerateRandom(), cut_unix_time_ms_));
  } else if (stalled_cut_count_ == kMaxStalledCutCount) {
    FinishBackup(absl::ResourceExhaustedError(fmt::format(
        "values are replaced faster than the backup reads them, so raise --node-rate-mb: {}",
        progress_.last_failure)));
  } else if (progress_.cut_count < kMaxCutCount) {
    StartCut();
  } else {
    FinishBackup(absl::UnavailableError(fmt::format("none of {} cuts could be read to the end: {}",
                                                    kMaxCutCount, progress_.last_failure)));
  }
}

void BackupCreator::FinishBackup(absl::StatusOr<BackupResult> result) {
  if (done_) std::exchange(done_, nullptr)(std::move(result));
}

}  // namespace pairkv
