#include "tests/fuzz/targets/fuzz_target.h"

#include "absl/strings/str_join.h"
#include "protocol/client_messages.h"
#include "store/log_entry.h"

namespace pairkv::fuzz {
namespace {

constexpr std::string_view kPartSeparator = "<|>";

template <typename Entry>
std::string EncodeEntry(const Entry& entry) {
  return EncodeToString(Entry::kType, entry);
}

}  // namespace

std::vector<FuzzTarget> ListTargets() {
  std::vector<FuzzTarget> targets;
  for (const auto& group : {ListRespTargets(), ListFrameTargets(), ListStoreTargets(),
                            ListFileTargets(), ListScriptTargets(), ListArchiveTargets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

std::vector<std::string_view> SplitParts(std::string_view input) {
  std::vector<std::string_view> parts;
  for (size_t end = 0; (end = input.find(kPartSeparator)) != std::string_view::npos;) {
    parts.push_back(input.substr(0, end));
    input.remove_prefix(end + kPartSeparator.size());
  }
  parts.push_back(input);
  return parts;
}

std::string JoinParts(const Inputs& parts) {
  return absl::StrJoin(parts, std::string(kPartSeparator));
}

std::vector<std::vector<Operation>> ListSampleTransactions() {
  using enum OpCode;
  return {
      {{kSet, 0, "a", "", "1"}, {kSet, 0, "b", "", "text", 500}, {kHashSet, 0, "h", "f", "2"}},
      {{kGet, 0, "a"}, {kGetType, 0, "h"}, {kGetLength, 0, "b"}, {kGetTtl, 0, "b"}},
      {{kHashGet, 0, "h", "f"}, {kHashExists, 0, "h", "g"}, {kHashGetAll, 0, "h"}},
      {{kCheckEqual, 0, "a", "", "1"}, {kCheckMin, kOnField, "h", "f", "", 1}, {kDelete, 0, "c"}},
      {{kCheckExists, 0, "a"}, {kCheckAbsent, 0, "c"}, {kCheckMax, 0, "a", "", "", 9}},
      {{kIncrement, 0, "a", "", "", -3}, {kAppend, 0, "b", "", "+"}, {kHashLength, 0, "h"}},
      {{kExpire, 0, "h", "", "", 50}, {kPersist, 0, "b"}, {kHashIncrement, 0, "h", "g", "", 4}},
      {{kHashDelete, 0, "h", "f"}, {kStoreResults, 0, "\xFFtoken", "", "digest", 1000}},
      {{kCheckVersion, 0, "c"}, {kSet, kIfPresent | kKeepTtl | kReturnPrevious, "a", "", "5"}},
  };
}

std::string EncodeRequestBody(const std::vector<Operation>& operations) {
  std::string body = EncodeToString(operations.size());
  for (const Operation& operation : operations) {
    body += EncodeToString(OperationView{operation.code, operation.flags, operation.key,
                                         operation.field, operation.value, operation.number});
  }
  return body;
}

Inputs ListSampleEntries() {
  using enum MutationType;
  const std::string creations =
      EncodeToString(Mutation{kPut, "a", "", "1"}, Mutation{kPut, "b", "", "text", 99},
                     Mutation{kHashPut, "h", "f", "2"}, Mutation{kHashPut, "h", "g", "3"});
  const std::string changes = EncodeToString(
      Mutation{kAppend, "b", "", "+"}, Mutation{kSetExpiry, "h", "", "", 7}, Mutation{kDelete, "a"},
      Mutation{kHashDelete, "h", "f"}, Mutation{kPutWithResults, "c", "", "digest", 50});
  const AttemptId own_attempt{0, 1, 1};
  const AttemptId other_attempt{1, 1, 2};
  const AttemptId one_round_attempt{.sequence = 3, .client_id = 7};
  return {
      EncodeEntry(MarkerEntry{1}),
      EncodeEntry(WriteEntry{creations, StoredResult{{1, 10}, 7, 1, "first"}}),
      EncodeEntry(WriteEntry{"", StoredResult{{1, 11}, 7, 2, "second"},
                             CommitDecision{own_attempt, {1, 2}, 1}}),
      EncodeEntry(PrepareEntry{other_attempt, {"a", "b", "c", "h"}, changes}),
      EncodeEntry(ResolveEntry{other_attempt, true, "results"}),
      EncodeEntry(ForgetEntry{own_attempt}),
      EncodeEntry(PrepareEntry{one_round_attempt,
                               {"a"},
                               EncodeToString(Mutation{kDelete, "a"}),
                               StoredResult{{1, 12}, 7, 3, "third"},
                               {0, 1}}),
      EncodeEntry(ResolveEntry{one_round_attempt, true}),
      EncodeEntry(TrimResultsEntry{1}),
      EncodeEntry(UploadEntry{10, 4, "pa"}),
      EncodeEntry(UploadEntry{10, 4, "rt"}),
      EncodeEntry(UploadEntry{12, 1, "x"}),
      EncodeEntry(UploadEntry{13, 2, "y"}),
      EncodeEntry(WriteEntry{
          EncodeToString(Mutation{.type = kUseUpload, .upload_id = 10}, Mutation{kPut, "u"})}),
      EncodeEntry(PrepareEntry{
          other_attempt,
          {"u"},
          EncodeToString(Mutation{.type = kUseUpload, .upload_id = 12}, Mutation{kAppend, "u"})}),
      EncodeEntry(ResolveEntry{other_attempt, true}),
      EncodeEntry(DropUploadEntry{13}),
      EncodeEntry(MarkerEntry{2, true}),
  };
}

}  // namespace pairkv::fuzz
