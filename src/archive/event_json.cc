#include "archive/event_json.h"

#include <fmt/compile.h>

#include <iterator>
#include <utility>

#include "archive/event_mutations.h"
#include "archive/feed_time.h"
#include "backup/json_lines.h"
#include "protocol/standby_marker.h"
#include "store/token_horizon.h"
#include "store/token_time.h"

namespace pairkv {
namespace {

bool IsNewToken(const Mutation& mutation) {
  return (mutation.type == MutationType::kPut || mutation.type == MutationType::kPutAtVersion) &&
         IsTokenKey(mutation.key) && mutation.key != kRestoreStateKey &&
         mutation.key != kTokenTimeKey && mutation.key != kTokenHorizonKey &&
         mutation.key != kStandbyKey;
}

void AppendOperation(const Mutation& mutation, std::string& output) {
  switch (mutation.type) {
    case MutationType::kDelete:
      output += R"("delete")";
      return;
    case MutationType::kAppend:
      return AppendJsonBytes(mutation.value, output += R"("append","value":)");
    case MutationType::kSetExpiry:
      output += mutation.expiry_ms == 0
                    ? R"("persist")"
                    : fmt::format(R"("expire","expires_at_ms":{})", mutation.expiry_ms);
      return;
    case MutationType::kHashPut:
      AppendJsonBytes(mutation.field, output += R"("set_field","field":)");
      return AppendJsonBytes(mutation.value, output += R"(,"value":)");
    case MutationType::kHashDelete:
      return AppendJsonBytes(mutation.field, output += R"("delete_field","field":)");
    default:
      const bool is_hash = mutation.type == MutationType::kPutHash;
      AppendJsonValue({.type = is_hash ? ValueType::kHash : ValueType::kString,
                       .expiry_ms = mutation.expiry_ms,
                       .value = mutation.value},
                      output += R"("set",)");
  }
}

// Appends the elements of a JSON array for the mutations that `is_listed` accepts.
void AppendMutationList(const FeedEvent& event, const auto& is_listed, const auto& append,
                        std::string& output) {
  bool is_first = true;
  for (const FeedPart& part : event.parts) {
    std::ignore = VisitPartMutations(part, [&](const Mutation& mutation) {
      if (!is_listed(mutation)) return;
      if (!std::exchange(is_first, false)) output += ',';
      append(mutation,
             mutation.type == MutationType::kPutAtVersion ? mutation.version : part.version);
    });
  }
}

}  // namespace

absl::Status AppendEventLine(const FeedEvent& event, const KeySelection& selection,
                             std::string& output) {
  bool is_selected = event.kind == FeedEventKind::kGap;
  bool only_deletes = true;
  for (const FeedPart& part : event.parts) {
    const bool is_valid = VisitPartMutations(part, [&](const Mutation& mutation) {
      if (IsTokenKey(mutation.key)) return;
      is_selected = is_selected || selection.Contains(mutation.key);
      only_deletes &= mutation.type == MutationType::kDelete;
    });
    if (!is_valid) return MakeMalformedEventError(event);
  }
  if (!is_selected) return absl::OkStatus();
  std::string_view kind = event.kind == FeedEventKind::kGap ? "gap" : "transaction";
  if (event.kind == FeedEventKind::kNodeWrite) kind = only_deletes ? "expiry" : "restore";
  fmt::format_to(
      std::back_inserter(output),
      FMT_COMPILE(R"({{"position":"{}","time":"{}","kind":"{}","commit_time_ms":{},"tokens":[)"),
      event.timestamp, FormatFeedTime(event.timestamp), kind, event.commit_time_ms);
  AppendMutationList(
      event, IsNewToken,
      [&](const Mutation& mutation, uint64_t /*version*/) {
        AppendJsonBytes(mutation.key.substr(kTokenPrefix.size()), output);
      },
      output);
  AppendMutationList(
      event, [](const Mutation& mutation) { return !IsTokenKey(mutation.key); },
      [&](const Mutation& mutation, uint64_t version) {
        AppendJsonBytes(UnescapeKey(mutation.key), output += R"({"key":)");
        fmt::format_to(std::back_inserter(output), FMT_COMPILE(R"(,"version":{},"op":)"), version);
        AppendOperation(mutation, output);
        output += '}';
      },
      output += R"(],"changes":[)");
  output += "]}\n";
  return absl::OkStatus();
}

}  // namespace pairkv
