#include "replication/gap_replay.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "replication/preimage_entry.h"
#include "replication/preimage_tracker.h"

namespace pairkv {
namespace {

constexpr std::string_view kKeys = "abcdefghijkl";  // One byte each.

std::string EncodeValue(const BucketState& state, char key) {
  const RecordView view = state.table().Find({&key, 1});
  std::string text = EncodeToString(view.type, view.expiry_ms);
  if (view.type == ValueType::kString) text += view.value;
  view.ForEachField([&](auto field, auto value) { text += EncodeToString(field, value); });
  return text;
}

// A primary that appends random entries.
class RandomPrimary {
 public:
  explicit RandomPrimary(uint32_t seed, bool has_scripts = false)
      : random_(seed), has_scripts_(has_scripts) {
    AppendEntry(MarkerEntry{1});
  }

  void AppendRandomEntries(size_t max_count) {
    for (size_t count = random_() % max_count; count > 0; --count) AppendRandomEntry();
  }

  void StartLogOnlyEpoch(size_t max_preimage_bytes) {
    AppendEntry(MarkerEntry{2});
    auto [mutations, prepared_writes] =
        tracker_.emplace().CoverSuffix(state, suffix->view(), max_preimage_bytes);
    AppendEntry(PreimageEntry{mutations.view(), std::move(prepared_writes),
                              EncodeToString(EntryType::kWrite, WriteEntry{})});
  }

  template <typename Entry>
  void AppendEntry(const Entry& entry) {
    std::string bytes = EncodeToString(Entry::kType, entry);
    const ByteBuffer preimages = tracker_ ? tracker_->CoverEntry(state, entry) : ByteBuffer();
    if (!preimages.empty()) {
      bytes = EncodeToString(PreimageEntry::kType, PreimageEntry{preimages.view(), {}, bytes});
    }
    ASSERT_TRUE(state.Apply(StripPreimages(bytes)));
    ASSERT_TRUE(!suffix || suffix->AppendEntry(bytes));
    for (const char key : kKeys) {
      if (past_values[key].insert(EncodeValue(state, key)).second && tracker_) {
        changed_keys.insert(key);
      }
    }
  }

  ResolveEntry MakeFirstResolve(bool is_commit) {
    const AttemptId& attempt = state.prepared_writes().begin()->first;
    return {.attempt = attempt,
            .is_commit = is_commit,
            .deferred_mutations = is_commit ? deferred_mutations_[attempt] : std::string_view()};
  }

  BucketState state;
  std::optional<LogSuffix> suffix;
  std::map<char, std::set<std::string>> past_values;
  std::set<char> changed_keys;  // In the log-only epoch, or by a WriteEntry of the suffix.

 private:
  void AppendRandomEntry() {
    const LogIndex index = state.position().index + 1;
    const std::string value = std::to_string(index);
    const uint64_t choice = random_() % 8;
    if (choice == 0) return AppendEntry(UploadEntry{index, value.size(), value});
    if (choice <= 2 && !state.prepared_writes().empty()) {
      return AppendEntry(MakeFirstResolve(random_() % 4 != 0));
    }
    const std::string_view key = kKeys.substr(random_() % kKeys.size(), 1);
    if (state.FindLock(key) != nullptr) return;
    if (has_scripts_ && random_() % 2 == 0) return AppendScriptPrepare({0, 1, index}, key, value);
    std::string mutations = MakeMutation(key, value);
    if (const auto uploads = state.uploads().ListUploads(); !uploads.empty()) {
      mutations +=
          EncodeToString(Mutation{.type = MutationType::kUseUpload, .upload_id = uploads[0].id});
    }
    mutations += MakeMutation(key, value);
    if (choice <= 4) return AppendEntry(PrepareEntry{{0, 1, index}, {key}, mutations});
    if (suffix) changed_keys.insert(key[0]);
    AppendEntry(WriteEntry{mutations});
  }

  void AppendScriptPrepare(const AttemptId& attempt, std::string_view key, std::string_view value) {
    using enum MutationType;
    const std::array writes = {
        std::string(), EncodeToString(Mutation{kDelete, key}),
        EncodeToString(Mutation{kPut, key, {}, value}),
        EncodeToString(Mutation{kPutHash, key, {}, EncodeToString(key, value)})};
    deferred_mutations_[attempt] = writes.at(random_() % writes.size());
    AppendEntry(PrepareEntry{attempt, {key}, EncodeToString(Mutation{kLock, key})});
  }

  std::string MakeMutation(std::string_view key, std::string_view value) {
    using enum MutationType;
    constexpr std::array kTypes{kPut,       kDelete,  kAppend,  kAppend,
                                kSetExpiry, kHashPut, kHashPut, kHashDelete};
    return EncodeToString(Mutation{kTypes.at(random_() % kTypes.size()), key,
                                   kKeys.substr(random_() % 3, 1), value, random_() % 3});
  }

  std::mt19937 random_;
  bool has_scripts_;
  std::map<AttemptId, std::string> deferred_mutations_;
  std::optional<PreimageTracker> tracker_;
};

void CheckRandomRecovery(uint32_t seed, bool has_older_copy, size_t max_preimage_bytes,
                         bool has_scripts = false) {
  SCOPED_TRACE(seed);
  RandomPrimary primary(seed, has_scripts);
  primary.AppendRandomEntries(60);
  ByteBuffer image;
  primary.state.EncodeImage(image);
  primary.AppendRandomEntries(10);
  primary.suffix.emplace(primary.state.position());
  primary.AppendRandomEntries(10);
  primary.StartLogOnlyEpoch(max_preimage_bytes);
  primary.AppendRandomEntries(30);

  const auto recovered =
      has_older_copy ? BucketState::DecodeImage(image.view()) : std::make_unique<BucketState>();
  ReplayAcrossGap(primary.suffix->view(), *recovered);
  while (!primary.state.prepared_writes().empty()) {
    const ResolveEntry commit = primary.MakeFirstResolve(/*is_commit=*/true);
    primary.AppendEntry(commit);
    ASSERT_TRUE(recovered->Apply(EncodeToString(EntryType::kResolve, commit)));
  }
  for (const char key : kKeys) {
    ASSERT_TRUE(primary.past_values[key].contains(EncodeValue(*recovered, key))) << key;
    if (max_preimage_bytes == 0 || !primary.changed_keys.contains(key)) continue;
    ASSERT_EQ(EncodeValue(*recovered, key), EncodeValue(primary.state, key)) << key;
    ASSERT_EQ(recovered->FindLock({&key, 1}), nullptr) << key;
  }
}

TEST(GapReplayTest, KeysWrittenInTheSuffixGetTheirExactValues) {
  for (uint32_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    CheckRandomRecovery(seed, /*has_older_copy=*/seed % 2 == 0, /*max_preimage_bytes=*/SIZE_MAX);
  }
}

TEST(GapReplayTest, MissingPreimageGivesNoKeyAValueThatItNeverHad) {
  for (uint32_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    CheckRandomRecovery(seed, /*has_older_copy=*/seed % 2 == 0, /*max_preimage_bytes=*/0);
  }
}

TEST(GapReplayTest, DeferredWritesOfScriptsNeedNoPreimages) {
  for (uint32_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    CheckRandomRecovery(seed, /*has_older_copy=*/seed % 2 == 0,
                        /*max_preimage_bytes=*/seed % 4 < 2 ? SIZE_MAX : 0, /*has_scripts=*/true);
  }
}

TEST(GapReplayTest, AppendAfterAnOmittedPreparedWriteGetsItsExactValue) {
  using enum MutationType;
  const std::string large_value(1000, 'x');
  const AttemptId attempt{0, 1, 1};
  RandomPrimary primary(/*seed=*/0);
  primary.AppendEntry(WriteEntry{EncodeToString(Mutation{kPut, "a", {}, "1,"})});
  const LogIndex upload_id = primary.state.position().index + 1;
  primary.AppendEntry(UploadEntry{upload_id, large_value.size(), large_value});
  primary.suffix.emplace(primary.state.position());
  const std::string mutations =
      EncodeToString(Mutation{.type = kUseUpload, .upload_id = upload_id}, Mutation{kPut, "b"},
                     Mutation{kAppend, "a", {}, "2,"});
  primary.AppendEntry(PrepareEntry{attempt, {"a", "b"}, mutations});
  primary.StartLogOnlyEpoch(/*max_preimage_bytes=*/large_value.size() / 2);
  primary.AppendEntry(ResolveEntry{attempt, /*is_commit=*/true});
  primary.AppendEntry(WriteEntry{EncodeToString(Mutation{kAppend, "a", {}, "3,"})});

  BucketState recovered;
  ReplayAcrossGap(primary.suffix->view(), recovered);
  EXPECT_EQ(recovered.table().Find("a").value, "1,2,3,");
}

}  // namespace
}  // namespace pairkv
