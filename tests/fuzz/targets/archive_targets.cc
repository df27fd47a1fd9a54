// The files of a feed archive, and the times that its commands parse.
#include "archive/archive_writer.h"
#include "archive/event_json.h"
#include "archive/feed_time.h"
#include "archive/rollback_plan.h"
#include "backup/backup_writer.h"
#include "common/check.h"
#include "tests/fuzz/targets/fuzz_target.h"
#include "tests/simulation/cluster/memory_backup_storage.h"

namespace pairkv::fuzz {
namespace {

constexpr ClusterId kArchiveClusterId = 1;
constexpr FeedTimestamp kArchiveStart = 10;

// Runs what `feed read`, `feed rollback` and `feed archive` do with the files.
void CheckArchive(MemoryBackupStorage& archive) {
  ArchiveReader reader(archive, kArchiveClusterId, 0);
  if (const auto extent = ReadArchiveExtent(archive); extent.ok()) {
    FindMissingRanges(archive, *extent).IgnoreError();
  }
  FeedTimestamp last_timestamp = 0;
  std::string output;
  for (FeedTimestamp position = UINT64_MAX;
       std::exchange(position, reader.position()) != reader.position();) {
    reader
        .ReadEvents(UINT64_MAX,
                    [&](const FeedEvent& event) {
                      PAIRKV_CHECK(event.timestamp > std::exchange(last_timestamp, event.timestamp),
                                   "the timestamps do not ascend");
                      return AppendEventLine(event, {}, output);
                    })
        .IgnoreError();
  }
  MemoryBackupStorage backups;
  const auto backup_writer = BackupWriter::Open(backups, false).value();
  PAIRKV_CHECK(backup_writer->SetCluster(kArchiveClusterId, 1).ok() &&
                   backup_writer->AddBucket(0, false, "", {.max_version = 1}).ok() &&
                   backup_writer->Finish(1, 0).ok(),
               "cannot create the backup");
  const BackupReader backup = BackupReader::Open(backups, 1).value();
  if (const auto replay = FeedReplay::Create(archive, backup.manifest(), kArchiveStart + 1, {{""}});
      replay.ok()) {
    (*replay)->ReadEvents(UINT64_MAX, [](const FeedEvent&, bool, bool) {}).IgnoreError();
    PlanRollback(backup, **replay, kArchiveStart + 1, 0, [](const ImportedKey&, bool, bool) {
      return absl::OkStatus();
    }).IgnoreError();
  }
  const auto writer = ArchiveWriter::Open(archive, kArchiveClusterId);
  if (!writer.ok()) return;
  const auto reopened = ArchiveWriter::Open(archive, kArchiveClusterId);
  PAIRKV_CHECK(
      reopened.ok() && EncodeToString(reopened->position()) == EncodeToString(writer->position()),
      "a second recovery differs");
}

// The parts are the payloads of consecutive blocks, which get valid headers.
std::string BuildArchiveSegment(std::string_view input) {
  std::string segment;
  FeedTimestamp start = kArchiveStart;
  for (const std::string_view payload : SplitParts(input)) {
    segment += EncodeBlockHeader(
        {kArchiveClusterId, start, start + 1, payload.size(), HashBytes(payload)}, segment.size());
    segment += payload;
    ++start;
    segment += EncodeBlockHeader({kArchiveClusterId, start, start}, segment.size());
  }
  return segment;
}

// The parts are the contents of segments.
void RunArchiveSegments(std::string_view input) {
  MemoryBackupStorage archive;
  for (const std::string_view content : SplitParts(input)) {
    archive.files.emplace(FormatArchiveFileName(kArchiveStart + 2 * archive.files.size()), content);
  }
  CheckArchive(archive);
}

Inputs GenerateArchivePayloadSeeds() {
  using enum MutationType;
  const Inputs mutations = {
      EncodeToString(Mutation{kPut, "a", "", "1", 9}, Mutation{kPutHash, "h", "", "\1f\1v"},
                     Mutation{kPut, "\xFFtoken"}),
      EncodeToString(Mutation{kAppend, "a", "", "2"}, Mutation{kHashPut, "h", "g", "w"},
                     Mutation{kHashDelete, "h", "f"}, Mutation{kSetExpiry, "h"},
                     Mutation{kDelete, "a"})};
  Inputs payloads;
  FeedPosition position;
  for (const std::string& encoded : mutations) {
    const FeedTimestamp timestamp = kArchiveStart + payloads.size() + 1;
    const FeedPosition next{kArchiveClusterId, timestamp, {{{1, timestamp}, timestamp}}};
    payloads.push_back(EncodeToString(BlockPayload{
        payloads.empty() ? EncodeToString(PositionDelta()) : "",
        EncodeToString(PositionDelta::Compute(position, next)),
        EncodeToString(FeedEvent{.timestamp = timestamp, .parts = {{0, timestamp, encoded}}})}));
    position = next;
  }
  return {JoinParts(payloads)};
}

void RunFeedTime(std::string_view input) {
  constexpr uint64_t kNowUs = 1'800'000'000'000'000;
  ParseFeedDuration(input).IgnoreError();
  const absl::StatusOr<uint64_t> time_us = ParseFeedTime(input, kNowUs);
  if (!time_us.ok()) return;
  const absl::StatusOr<uint64_t> printed_us = ParseFeedTime(FormatFeedTime(*time_us), kNowUs);
  PAIRKV_CHECK(printed_us.value_or(*time_us) == *time_us, "the printed time differs");
}

}  // namespace

std::vector<FuzzTarget> ListArchiveTargets() {
  return {{"archive_segments", RunArchiveSegments,
           [] { return Inputs{BuildArchiveSegment(GenerateArchivePayloadSeeds().front())}; }},
          {"archive_payloads",
           [](std::string_view input) {
             MemoryBackupStorage archive;
             archive.files[FormatArchiveFileName(kArchiveStart)] = BuildArchiveSegment(input);
             CheckArchive(archive);
           },
           GenerateArchivePayloadSeeds},
          {"feed_time", RunFeedTime, [] {
             return Inputs{"2027-01-10T14:03:20.5+01:00", "2:03 pm Europe/Berlin", "1h 30m ago",
                           "1799589780"};
           }}};
}

}  // namespace pairkv::fuzz
