#include <map>
#include <optional>

#include "cluster/status_macros.h"
#include "protocol/keys.h"
#include "store/mutation_list.h"
#include "store/token_time.h"
#include "tests/simulation/cluster/background_check.h"
#include "tests/simulation/cluster/backup_run.h"
#include "tests/simulation/cluster/feed_consumer.h"

namespace pairkv {
namespace {

using std::chrono::milliseconds;

constexpr Duration kFeedCatchUpTimeout = std::chrono::seconds(60);

// The keys of a cluster at a cut, or after further events.
struct ReplayedState {
  std::vector<uint64_t> cut;
  std::vector<KeyTable> tables;  // By bucket.
};

absl::StatusOr<ReplayedState> ReadBackupState(BackupStorage& storage, BackupNumber number) {
  PAIRKV_TRY_VALUE(reader, BackupReader::Open(storage, number));
  ReplayedState state;
  state.tables = std::vector<KeyTable>(reader.manifest().bucket_count);
  for (const BucketEntry& entry : reader.manifest().entries) {
    state.cut.push_back(entry.max_version);
    PAIRKV_TRY_VALUE(content, reader.ReadBucket(entry.bucket));
    for (const EncodedRecord& record : content.records) {
      record.VisitMutations([&](const Mutation& mutation) {
        state.tables[entry.bucket].Apply(mutation, record.version, {});
      });
    }
  }
  return state;
}

std::map<std::string, std::string> DescribeRecords(const KeyTable& table) {
  std::map<std::string, std::string> records;
  table.records().VisitAll([&](const Record& record) {
    const RecordView view = record.GetView();
    std::map<std::string_view, std::string_view> fields;
    if (view.type == ValueType::kHash) {
      view.ForEachField([&](auto field, auto value) { fields.emplace(field, value); });
    }
    std::string content(view.type == ValueType::kHash ? "" : view.value);
    for (const auto& [field, value] : fields) content += EncodeToString(field, value);
    records[std::string(record.GetKey())] =
        fmt::format("type={} version={} expiry_ms={} hash={:x}", static_cast<int>(view.type),
                    view.version, view.expiry_ms, HashBytes(content));
  });
  records.erase(std::string(kTokenTimeKey));  // BackupReader::ReadBucket omits it.
  return records;
}

absl::Status CompareStates(const ReplayedState& replayed, const ReplayedState& expected) {
  for (size_t bucket = 0; bucket < expected.tables.size(); ++bucket) {
    auto replayed_records = DescribeRecords(replayed.tables[bucket]);
    auto expected_records = DescribeRecords(expected.tables[bucket]);
    for (const auto& record : replayed_records) expected_records.try_emplace(record.first);
    for (const auto& [key, description] : expected_records) {
      if (replayed_records[key] == description) continue;
      return absl::InternalError(fmt::format("the replay differs\nkey {}: '{}' instead of '{}'",
                                             key, replayed_records[key], description));
    }
  }
  return absl::OkStatus();
}

class FeedCheck final : public BackgroundCheck {
 public:
  FeedCheck(SimCluster& cluster, FeedCheckOptions options)
      : BackgroundCheck(cluster),
        options_(options),
        consumer_(cluster,
                  {.poll_interval = random_.DrawDuration(milliseconds(5), milliseconds(150)),
                   .max_reply_bytes = random_.DrawElement<uint32_t>({3000, 4 << 20}),
                   .max_buffered_bytes = random_.DrawElement<size_t>({2000, 64 << 20})}) {
    if (options_.starts_on) {
      if (const absl::Status status = SwitchFeed(cluster); !status.ok()) {
        ReportViolation(fmt::format("feed: {}", status.ToString()));
      }
    } else {
      ScheduleStep(milliseconds(1000), [this] { StartSwitch(); });
    }
    load_.emplace(cluster, random_.DrawInteger(2, 8),
                  random_.DrawDuration(milliseconds(5), milliseconds(100)),
                  random_.DrawElement<double>({0, 0.5}));
    ScheduleStep(milliseconds(1000), [this] { StartBackup(); });
    consumer_.Restart();
    DisturbConsumer();
  }

  void Finish() override {
    load_->Stop();
    switch_.reset();
    backup_.reset();
    if (const absl::Status status = CheckFeed(); !status.ok()) {
      ReportViolation(fmt::format("feed: {}", std::string(status.message())));
    }
    consumer_.Stop();
  }

 private:
  // Turns the feed off, or on with a retention that may overflow.
  void StartSwitch() {
    CountEvent("sim_feed_switches");
    switch_.emplace(cluster_.driver(),
                    FeedSwitchOptions{ListNativeAddresses(cluster_.nodes()), "",
                                      random_.DrawElement<uint64_t>({0, 5000, 1 << 28, 1 << 28})},
                    [](const absl::Status& /*status*/) {});
    if (random_.DrawBool(0.6)) ScheduleStep(milliseconds(3000), [this] { StartSwitch(); });
  }

  void StartBackup() {
    if (backup_ && backup_->is_done()) backup_.reset();
    if (!backup_) backup_.emplace(cluster_, storage_);
    ScheduleStep(milliseconds(4000), [this] { StartBackup(); });
  }

  void DisturbConsumer() {
    const Duration delay = random_.DrawDuration(milliseconds(10), milliseconds(400));
    cluster_.driver().Schedule(delay, [this] {
      SimProcess& process = consumer_.process();
      if (process.is_paused()) process.Resume();
      consumer_.reader().SetPaused(is_running() && random_.DrawBool(0.1));
      if (!is_running()) return load_->Stop();
      if (random_.DrawBool(0.5)) consumer_.SavePosition();
      if (random_.DrawBool(0.15)) {
        CountEvent("sim_feed_restarts");
        consumer_.Restart();
      } else if (random_.DrawBool(0.05)) {
        process.Pause(/*freeze_clock=*/random_.DrawBool(0.5));
      }
      DisturbConsumer();
    });
  }

  absl::Status CheckFeed() {
    if (cluster_.options().max_format_version < kVersion5FormatVersion) return absl::OkStatus();
    // A forced recovery of every bucket loses the setting.
    if (!options_.starts_on || options_.may_lose_buckets) PAIRKV_TRY(SwitchFeed(cluster_));
    PAIRKV_TRY_VALUE(last, BackupRun(cluster_, storage_).WaitForResult());
    PAIRKV_TRY_VALUE(last_state, ReadBackupState(storage_, last.manifest.number));
    PAIRKV_TRY(WaitForReader());
    if (options_.starts_on && !options_.may_lose_buckets) {
      if (consumer_.CountGaps() != 1) return absl::InternalError("a gap has no cause");
      ReplayedState empty{std::vector<uint64_t>(last_state.cut.size()),
                          std::vector<KeyTable>(last_state.cut.size())};
      for (const FeedPart& part : consumer_.events()[0].parts)
        empty.cut[part.bucket] = part.version;
      PAIRKV_TRY(CheckReplay(std::move(empty), last_state));
    }
    for (BackupNumber number = 1; number <= last.manifest.number; ++number) {
      absl::StatusOr<ReplayedState> base = ReadBackupState(storage_, number);
      if (base.ok()) PAIRKV_TRY(CheckReplay(*std::move(base), last_state));
    }
    return absl::OkStatus();
  }

  // Runs until the nodes have dropped every record, which the reader must have delivered for that.
  absl::Status WaitForReader() {
    const auto is_drained = [&](const SimProgram* program) {
      if (program->node == nullptr || program->is_retired) return true;
      return std::ranges::none_of(program->node->GetStatus().gauges, [](const auto& gauge) {
        return gauge.name == "feed_bytes" && gauge.value != 0;
      });
    };
    const Time deadline = cluster_.simulation().now() + cluster_.ScaleTimeout(kFeedCatchUpTimeout);
    consumer_.SavePosition();
    consumer_.options().max_reply_bytes = FeedReaderOptions().max_reply_bytes;  // For megabytes.
    consumer_.Restart();
    const FeedTimestamp start_watermark = consumer_.watermark();
    while (cluster_.simulation().now() < deadline) {
      cluster_.RunFor(milliseconds(500));
      consumer_.SavePosition();
      if (consumer_.watermark() > start_watermark &&
          std::ranges::all_of(cluster_.nodes(), is_drained)) {
        return absl::OkStatus();
      }
    }
    return absl::InternalError(
        fmt::format("the reader does not catch up: {}", consumer_.reader().GetStatus().ToString()));
  }

  absl::Status CheckReplay(ReplayedState state, const ReplayedState& expected) {
    const std::vector<FeedEvent>& events = consumer_.events();
    if (std::ranges::any_of(events, [&](const FeedEvent& event) {
          return event.kind == FeedEventKind::kGap && !event.IsInCut(state.cut);
        })) {
      CountEvent("sim_feed_replays_refused");
      return absl::OkStatus();
    }
    CountEvent(consumer_.CountGaps() > 1 ? "sim_feed_replays_after_gaps" : "sim_feed_replays");
    const auto get_length = [&](const std::string& key) {
      return state.tables[ComputeBucket(key, state.tables.size())].Find(key).value.size();
    };
    for (const FeedEvent& event : events) {
      if (event.IsInCut(state.cut) || !event.IsInCut(expected.cut)) continue;
      MutationList mutations;
      for (const FeedPart& part : event.parts) {
        for (const Mutation& mutation : DecodeMutations(part.mutations)) {
          state.tables[part.bucket].Apply(mutation, part.version, {});
          mutations.push_back(mutation);
        }
      }
      if (!options_.may_lose_buckets) PAIRKV_TRY(load_->CheckSerialStep(mutations, get_length));
    }
    return CompareStates(state, expected);
  }

  FeedCheckOptions options_;
  FeedConsumer consumer_;
  std::optional<LedgerLoad> load_;
  std::optional<FeedSwitch> switch_;
  MemoryBackupStorage storage_;
  std::optional<BackupRun> backup_;
};

}  // namespace

std::unique_ptr<BackgroundCheck> StartFeedCheck(SimCluster& cluster, FeedCheckOptions options) {
  return std::make_unique<FeedCheck>(cluster, options);
}

}  // namespace pairkv
