#include "store/bucket_state.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "protocol/keys.h"
#include "store/evaluator.h"
#include "store/image_encoder.h"
#include "store/key_page.h"

namespace pairkv {
namespace {

constexpr uint64_t kNowMs = 1'000'000;

class BucketStateTest : public testing::Test {
 protected:
  template <typename Entry>
  void Apply(const Entry& entry) {
    ASSERT_TRUE(state_.Apply(EncodeToString(Entry::kType, entry)));
  }

  // Evaluates `operations`, applies their mutations, and returns the evaluation.
  Evaluation Execute(const std::vector<OperationView>& operations) {
    const Evaluation evaluation = evaluator_.Evaluate(state_, operations, kNowMs);
    if (!evaluation.mutations.empty()) Apply(WriteEntry{evaluation.mutations});
    return evaluation;
  }

  ResultView ExecuteOne(const OperationView& operation) {
    ResultView result;
    EXPECT_TRUE(Decode(Execute({operation}).body, result));
    return result;
  }

  void Put(std::string_view key, std::string_view value) {
    Execute({{.code = OpCode::kSet, .key = key, .value = value}});
  }

  std::string EncodeImage() const {
    ByteBuffer image;
    state_.EncodeImage(image);
    return std::string(image.view());
  }

  BucketState state_;
  Evaluator evaluator_;
};

// Returns the results without their versions and write rates, which depend on how operations are
// grouped.
std::string NormalizeResults(std::string_view body) {
  std::string text;
  Decoder decoder(body);
  for (ResultView result; !decoder.empty() && decoder.Read(result);) {
    text += EncodeToString(result.found, result.number, result.value);
  }
  return text;
}

OperationView DrawOperation(std::mt19937& random) {
  static const std::vector<std::string> kTexts = {"", "1", "-7", "a", "b", std::string(127, 'x')};
  static const std::vector<std::string> kKeys = {"0", "1", "2", "3", "4", "5", "6", "7", "8", "9"};
  OperationView operation;
  do {
    operation.code = static_cast<OpCode>(random() % static_cast<unsigned>(OpCode::kStoreResults));
  } while (IsCheck(operation.code));
  operation.flags = random() % 3 == 0 ? 1U << (random() % 4) : 0;
  operation.key = kKeys[random() % kKeys.size()];
  operation.field = kTexts[random() % 4];
  operation.value = kTexts[random() % kTexts.size()];
  operation.number = static_cast<int64_t>(random() % 3);
  return operation;
}

// Formats 3 and 4 logged such entries.
TEST_F(BucketStateTest, ARecordKeepsOnlyTheSelectedResults) {
  const std::string token = MakeTokenKey("group");
  const Evaluation evaluation = evaluator_.Evaluate(
      state_,
      std::vector<OperationView>{{.code = OpCode::kIncrement, .key = "a", .number = 5},
                                 {.code = OpCode::kGet, .key = "a"},
                                 {.code = OpCode::kIncrement, .key = "a", .number = 2}},
      kNowMs);
  Apply(WriteEntry{EncodeToString(Mutation{MutationType::kPutWithResults, token, "\x05"}),
                   StoredResult{{1, 0}, 1, 1, evaluation.body}});
  ResultView first;
  ResultView second;
  ASSERT_TRUE(Decode(ExecuteOne({.key = token}).value, first, second));
  EXPECT_EQ(first.number, 5);
  EXPECT_EQ(second.number, 7);
}

// The staged view of a transaction and the stored table implement the same semantics separately.
TEST_F(BucketStateTest, OneTransactionEqualsItsOperationsInSequence) {
  std::mt19937 random(1);
  BucketState grouped_state;
  for (int round = 0; round < 3000; ++round) {
    std::vector<OperationView> operations;
    std::string expected;
    for (size_t remaining = 1 + random() % 30; remaining > 0; --remaining) {
      const OperationView operation = DrawOperation(random);
      const Evaluation evaluation = Execute({operation});
      if (!evaluation.verdict.ok()) continue;
      operations.push_back(operation);
      expected += NormalizeResults(evaluation.body);
    }
    const Evaluation evaluation = evaluator_.Evaluate(grouped_state, operations, kNowMs);
    ASSERT_TRUE(evaluation.verdict.ok()) << "round " << round;
    ASSERT_EQ(NormalizeResults(evaluation.body), expected) << "round " << round;
    ASSERT_TRUE(
        grouped_state.Apply(EncodeToString(EntryType::kWrite, WriteEntry{evaluation.mutations})));
    ASSERT_EQ(grouped_state.GetDataBytes(), state_.GetDataBytes());

    const std::unique_ptr<BucketState> copy = BucketState::DecodeImage(EncodeImage());
    ASSERT_NE(copy, nullptr);
    ASSERT_EQ(copy->ComputeDigest(), state_.ComputeDigest());
    ASSERT_EQ(copy->GetImageBytes(), state_.GetImageBytes());
    ASSERT_EQ(copy->table().expiries(), state_.table().expiries());
  }
}

// Returns the next entry of a random history with every entry type.
std::string DrawEntry(std::mt19937& random, const BucketState& state) {
  Evaluator evaluator;
  std::vector<OperationView> operations(1 + random() % 3);
  for (OperationView& operation : operations) operation = DrawOperation(random);
  const Evaluation evaluation = evaluator.Evaluate(state, operations, kNowMs);
  const std::string_view mutations = evaluation.verdict.ok() ? evaluation.mutations : "";
  const AttemptId attempt{0, static_cast<Epoch>(random() % 2), random() % 3};
  const StoredResult result{{1, state.position().index}, 1, random(), "result"};
  const UploadId upload_id = 1 + random() % 4;
  switch (random() % 14) {
    case 0:
      return EncodeToString(EntryType::kMarker, MarkerEntry{state.position().marker_epoch + 1});
    case 1:
      return EncodeToString(EntryType::kPrepare,
                            PrepareEntry{attempt, {operations[0].key}, mutations, result});
    case 2:
      return EncodeToString(EntryType::kResolve, ResolveEntry{attempt, random() % 2 == 0});
    case 3:
      return EncodeToString(EntryType::kForget, ForgetEntry{attempt});
    case 4:
      return EncodeToString(EntryType::kTrimResults, TrimResultsEntry{random() % 6});
    case 5:
      return EncodeToString(EntryType::kDropUpload, DropUploadEntry{upload_id});
    case 6:
    case 7:
    case 8:
      return EncodeToString(EntryType::kUpload, UploadEntry{upload_id, 1, "a"});
    case 9:
    case 10:
      return EncodeToString(EntryType::kUpload,
                            UploadEntry{upload_id, 2, state.uploads().Find(upload_id) ? "7" : "-"});
    default:
      return EncodeToString(EntryType::kWrite,
                            WriteEntry{mutations, result, CommitDecision{attempt, {1}, 1}});
  }
}

TEST_F(BucketStateTest, RevertRestoresEachEarlierState) {
  struct Step {
    uint64_t digest;
    size_t image_bytes;
    KeyTable::Expiries expiries;
    ByteBuffer undo_record;
  };
  std::mt19937 random(7);
  for (int round = 0; round < 3000; ++round) {
    std::vector<Step> steps;
    for (size_t remaining = 1 + random() % 12; remaining > 0; --remaining) {
      Step step{state_.ComputeDigest(), state_.GetImageBytes(), state_.table().expiries()};
      // A prepare of a locked key is malformed.
      if (state_.Apply(DrawEntry(random, state_), &step.undo_record))
        steps.push_back(std::move(step));
    }
    for (const size_t kept_count = random() % 3; steps.size() > kept_count; steps.pop_back()) {
      ASSERT_TRUE(state_.Revert(steps.back().undo_record.view())) << "round " << round;
      ASSERT_EQ(state_.ComputeDigest(), steps.back().digest) << "round " << round;
      ASSERT_EQ(state_.GetImageBytes(), steps.back().image_bytes);
      ASSERT_EQ(state_.table().expiries(), steps.back().expiries);
    }
  }
}

TEST_F(BucketStateTest, UploadContinuesInAnImageAndServesOneMutation) {
  const std::string value(1000, 'v');
  Apply(UploadEntry{1, value.size(), value.substr(0, 400)});
  state_ = std::move(*BucketState::DecodeImage(EncodeImage()));
  Apply(UploadEntry{1, value.size(), value.substr(400)});
  const Evaluation evaluation = Execute({{.code = OpCode::kSet, .key = "a", .value = value},
                                         {.code = OpCode::kSet, .key = "b", .value = value}});
  EXPECT_LT(evaluation.mutations.size(), 2 * value.size());
  EXPECT_TRUE(state_.uploads().empty());
  EXPECT_EQ(ExecuteOne({.key = "a"}).value, value);
  EXPECT_EQ(ExecuteOne({.key = "b"}).value, value);
}

TEST_F(BucketStateTest, PreparedWriteKeepsItsUploadInTheNextEpoch) {
  Apply(UploadEntry{1, 4, "used"});
  Apply(UploadEntry{2, 6, "unused"});
  const std::vector<OperationView> set = {{.code = OpCode::kSet, .key = "a", .value = "used"}};
  const AttemptId attempt{0, 1, 1};
  Apply(PrepareEntry{attempt, {"a"}, evaluator_.Evaluate(state_, set, kNowMs).mutations});
  EXPECT_FALSE(state_.uploads().Find(1));
  Apply(MarkerEntry{2});
  EXPECT_TRUE(state_.uploads().empty());
  Apply(ResolveEntry{attempt, true});
  EXPECT_EQ(ExecuteOne({.key = "a"}).value, "used");
}

TEST_F(BucketStateTest, RejectsInvalidPartsAndReferences) {
  Apply(UploadEntry{1, 2, "ab"});
  Apply(UploadEntry{2, 2, "a"});
  const uint64_t digest = state_.ComputeDigest();
  for (const UploadEntry& part : std::vector<UploadEntry>{
           {1, 2, "c"}, {2, 3, "b"}, {3, 1, ""}, {3, kMaxValueBytes + 1, "a"}}) {
    EXPECT_FALSE(state_.Apply(EncodeToString(EntryType::kUpload, part)));
  }
  const Mutation put{MutationType::kPut, "key"};
  const auto use_upload = [](UploadId id) {
    return Mutation{.type = MutationType::kUseUpload, .upload_id = id};
  };
  for (const std::string& mutations :
       {EncodeToString(use_upload(1)), EncodeToString(use_upload(2), put),
        EncodeToString(use_upload(3), put), EncodeToString(use_upload(1), use_upload(1)),
        EncodeToString(use_upload(1), put, use_upload(1), put)}) {
    EXPECT_FALSE(state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{mutations})));
    EXPECT_FALSE(state_.Apply(
        EncodeToString(EntryType::kPrepare, PrepareEntry{{0, 1, 1}, {"key"}, mutations})));
  }
  EXPECT_EQ(state_.ComputeDigest(), digest);
}

TEST_F(BucketStateTest, UndoRecordOfASmallChangeIsSmall) {
  const std::string large(size_t{1} << 20U, 'x');
  Put("string", large);
  Execute({{.code = OpCode::kHashSet, .key = "hash", .field = "large", .value = large}});
  const std::vector<OperationView> operations = {
      {.code = OpCode::kAppend, .key = "string", .value = "y"},
      {.code = OpCode::kHashSet, .key = "hash", .field = "small", .value = "y"}};
  const Evaluation evaluation = evaluator_.Evaluate(state_, operations, kNowMs);
  ByteBuffer undo_record;
  ASSERT_TRUE(state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{evaluation.mutations}),
                           &undo_record));
  EXPECT_LT(undo_record.size(), 64);
  EXPECT_FALSE(state_.Revert(undo_record.view().substr(0, undo_record.size() - 1)));
}

TEST_F(BucketStateTest, UndoRecordOfADeletedHashIsNoLargerThanTheImage) {
  const std::string key(kMaxKeyBytes, 'k');
  for (int index = 0; index < 1000; ++index) {
    Execute({{.code = OpCode::kHashSet, .key = key, .field = std::to_string(index), .value = "v"}});
  }
  const uint64_t digest = state_.ComputeDigest();
  const size_t image_bytes = EncodeImage().size();
  const std::string deletion = EncodeToString(Mutation{MutationType::kDelete, key});
  ByteBuffer undo_record;
  ASSERT_TRUE(state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{deletion}), &undo_record));
  EXPECT_LT(undo_record.size(), image_bytes + 2 * key.size());
  ASSERT_TRUE(state_.Revert(undo_record.view()));
  EXPECT_EQ(state_.ComputeDigest(), digest);
}

TEST_F(BucketStateTest, StringsMatchReferenceModel) {
  std::mt19937 random(2);
  std::map<std::string, std::string> model;
  for (int step = 0; step < 20'000; ++step) {
    const std::string key = std::to_string(random() % 50);
    const std::string value(random() % 200, static_cast<char>('a' + step % 26));
    switch (random() % 4) {
      case 0:
        Put(key, model[key] = value);
        break;
      case 1:
        ASSERT_EQ(ExecuteOne({.code = OpCode::kAppend, .key = key, .value = value}).number,
                  (model[key] += value).size());
        break;
      case 2:
        ASSERT_EQ(ExecuteOne({.code = OpCode::kDelete, .key = key}).found, model.erase(key) == 1);
        break;
      default:
        ASSERT_EQ(ExecuteOne({.key = key}).value, model.contains(key) ? model[key] : "");
    }
    ASSERT_EQ(state_.table().user_key_count(), model.size());
  }
}

// The hashes cross both limits of a PackedHash, and an image packs them again.
TEST_F(BucketStateTest, HashesMatchReferenceModel) {
  std::mt19937 random(3);
  std::map<std::string, std::string> model;
  size_t field_range = 1;
  size_t max_value_bytes = 1;
  std::set<bool> observed_forms;
  for (int step = 0; step < 30'000; ++step) {
    if (step % 100 == 0) {
      field_range = 1 + random() % (2 * PackedHash::kMaxFieldCount);
      max_value_bytes = size_t{1} << (random() % 12);
    }
    const std::string field(random() % field_range, 'f');
    const std::string value(random() % max_value_bytes, static_cast<char>('a' + step % 26));
    if (random() % 200 == 0) {
      Execute({{.code = OpCode::kDelete, .key = "h"}});
      model.clear();
    } else if (random() % 50 == 0) {
      state_ = std::move(*BucketState::DecodeImage(EncodeImage()));
    } else if (random() % 3 == 0) {
      ASSERT_EQ(ExecuteOne({OpCode::kHashDelete, 0, "h", field}).found, model.erase(field) == 1);
    } else {
      ASSERT_EQ(ExecuteOne({OpCode::kHashSet, 0, "h", field, value}).found, model.contains(field));
      model[field] = value;
    }
    std::string expected_pairs;
    size_t expected_bytes = 0;
    for (const auto& [each_field, each_value] : model) {
      expected_pairs += EncodeToString(each_field, each_value);
      expected_bytes += HashValue::ComputeFieldBytes(each_field, each_value);
    }
    ASSERT_EQ(ExecuteOne({OpCode::kHashGetAll, 0, "h"}).value, expected_pairs) << "step " << step;
    ASSERT_EQ(ExecuteOne({OpCode::kHashGet, 0, "h", field}).value,
              model.contains(field) ? model[field] : "");
    ASSERT_EQ(ExecuteOne({OpCode::kGet, kIgnoreWrongType, "h"}).value, "");
    const RecordView view = state_.table().Find("h");
    ASSERT_EQ(view.GetValueBytes(), expected_bytes);
    ASSERT_EQ(state_.table().element_count(), model.empty() ? 0 : 1 + model.size());
    ASSERT_EQ(ImageEncoder(state_).image_bytes(), EncodeImage().size());
    if (!model.empty()) observed_forms.insert(view.is_packed_hash());
  }
  EXPECT_EQ(observed_forms.size(), 2);
}

TEST_F(BucketStateTest, FailedCheckReturnsCurrentValueAndNoMutations) {
  Put("gold", "5");
  const Evaluation evaluation = Execute({{.code = OpCode::kIncrement, .key = "gold", .number = -6},
                                         {.code = OpCode::kCheckMin, .key = "gold", .number = 0}});
  EXPECT_EQ(evaluation.verdict.code, ReplyCode::kCheckFailed);
  EXPECT_EQ(evaluation.verdict.failed_index, 1);
  ResultView current;
  ASSERT_TRUE(Decode(evaluation.body, current));
  EXPECT_EQ(current.value, "-1");
  EXPECT_EQ(ExecuteOne({.key = "gold"}).value, "5");
}

TEST_F(BucketStateTest, IncrementRejectsNonCanonicalIntegersAndOverflow) {
  const OperationView increment{.code = OpCode::kIncrement, .key = "n", .number = 1};
  for (const char* text : {"", "01", "-0", "+1", " 1", "1.0", "9223372036854775808"}) {
    Put("n", text);
    EXPECT_EQ(Execute({increment}).verdict.error, ErrorCode::kNotInteger) << text;
  }
  Put("n", "9223372036854775807");
  EXPECT_EQ(Execute({increment}).verdict.error, ErrorCode::kOverflow);
}

TEST_F(BucketStateTest, ReadStampChangesWhenAbsentKeyComesAndGoes) {
  const uint64_t first_stamp = Execute({{.key = "k"}}).read_stamp;
  Put("k", "v");
  Execute({{.code = OpCode::kDelete, .key = "k"}});
  EXPECT_GT(Execute({{.key = "k"}}).read_stamp, first_stamp);
}

TEST_F(BucketStateTest, PreparedWriteSurvivesImageAndCommitsAtItsOwnIndex) {
  const AttemptId attempt{7, 1, 1};
  Apply(PrepareEntry{attempt, {"k"}, EncodeToString(Mutation{MutationType::kPut, "k", {}, "v"})});
  Put("other", "x");
  state_ = std::move(*BucketState::DecodeImage(EncodeImage()));
  EXPECT_NE(state_.FindLock("k"), nullptr);
  EXPECT_EQ(state_.FindLock("other"), nullptr);
  Apply(ResolveEntry{attempt, true});
  EXPECT_EQ(state_.FindLock("k"), nullptr);
  EXPECT_EQ(state_.table().Find("k").value, "v");
  EXPECT_EQ(state_.table().Find("k").version, 1);
}

TEST_F(BucketStateTest, DroppedResultsAreNeverReportedAsComplete) {
  for (uint64_t id = 1; id <= 3; ++id) {
    Apply(WriteEntry{{}, StoredResult{{1, id * 100}, 9, id, std::to_string(id)}});
  }
  EXPECT_EQ(state_.results().CountDroppable(350, 100, 1000), 2);
  EXPECT_EQ(state_.results().CountDroppable(200, 100, 1000, /*min_epoch=*/2), 3);
  Apply(TrimResultsEntry{2});
  EXPECT_EQ(state_.results().Find(9, 3, {1, 250}), "3");
  EXPECT_EQ(state_.results().Find(9, 2, {1, 150}), std::nullopt);
  EXPECT_FALSE(state_.results().IsCompleteSince({1, 200}));
  EXPECT_TRUE(state_.results().IsCompleteSince({1, 201}));
  EXPECT_TRUE(state_.results().IsCompleteSince({2, 0}));
}

TEST_F(BucketStateTest, ForcedEpochSkipsVersionsAndDistrustsResults) {
  Apply(MarkerEntry{5, true});
  EXPECT_GT(state_.position().index, uint64_t{1} << 36U);
  EXPECT_FALSE(state_.results().IsCompleteSince({4, 1}));
}

TEST_F(BucketStateTest, ForcedEpochGivesEveryKeyANewVersion) {
  Put("k", "v");
  for (const Epoch epoch : {5, 9}) {
    const LogIndex last_index = state_.position().index;
    Apply(MarkerEntry{epoch, true});
    const LogIndex version = state_.table().Find("k").version;
    EXPECT_GT(version, last_index);
    EXPECT_LT(version, state_.position().index);
    EXPECT_EQ(state_.table().Find("absent").version, 0);
    Apply(MarkerEntry{epoch + 1, false});
    EXPECT_EQ(BucketState::DecodeImage(EncodeImage())->table().Find("k").version, version);
  }
}

TEST_F(BucketStateTest, FullBucketRefusesOnlyGrowth) {
  using enum OpCode;
  const auto get_error = [&](const OperationView& operation) {
    return Execute({operation}).verdict.error;
  };
  const std::string token = MakeTokenKey("token");
  Put("counter", "0");
  Put("text", "abc");
  Execute({{.code = kHashSet, .key = "hash", .field = "count", .value = "-9"}});
  const std::string large_value(kMaxValueBytes, 'x');
  // Unlike Put, an entry is not subject to the limits.
  const auto fill_to = [&](size_t byte_count) {
    while (state_.GetDataBytes() <= byte_count) {
      const std::string key = std::to_string(state_.position().index);
      Apply(WriteEntry{EncodeToString(Mutation{MutationType::kPut, key, {}, large_value})});
    }
  };
  fill_to(kMaxBucketBytes + kMaxValueBytes);

  for (const OperationView& operation :
       std::vector<OperationView>{{.code = kSet, .key = "new"},
                                  {.code = kIncrement, .key = "new"},
                                  {.code = kSet, .key = "text", .value = "abcd"},
                                  {.code = kAppend, .key = "text", .value = "d"},
                                  {.code = kHashSet, .key = "hash", .field = "new"},
                                  {.code = kHashIncrement, .key = "hash", .field = "new"}}) {
    EXPECT_EQ(get_error(operation), ErrorCode::kBucketFull) << static_cast<int>(operation.code);
  }
  for (const OperationView& operation : std::vector<OperationView>{
           {.code = kIncrement, .key = "counter", .number = -100},
           {.code = kHashIncrement, .key = "hash", .field = "count", .number = -1},
           {.code = kSet, .key = "text", .value = "xyz"},
           {.code = kSet, .flags = kIfAbsent, .key = "text", .value = "longer"},
           {.code = kExpire, .key = "text", .number = 1000},
           {.code = kDelete, .key = "text"},
           {.code = kStoreResults, .key = token, .value = "record"}}) {
    EXPECT_EQ(get_error(operation), ErrorCode::kNone) << static_cast<int>(operation.code);
  }
  fill_to(kMaxBucketBytes * 5 / 4);
  EXPECT_EQ(get_error({.code = kSet, .key = MakeTokenKey("other")}), ErrorCode::kBucketFull);
}

TEST_F(BucketStateTest, MalformedEntryOrImageIsRejectedWithoutChange) {
  const std::string mutation = EncodeToString(Mutation{MutationType::kPut, "k", {}, "v"});
  const uint64_t digest = state_.ComputeDigest();
  EXPECT_FALSE(state_.Apply(EncodeToString(EntryType::kWrite, WriteEntry{mutation + "\x01"})));
  EXPECT_EQ(state_.ComputeDigest(), digest);
  Put("k", "v");
  const std::string image = EncodeImage();
  for (size_t size = 0; size < image.size(); ++size) {
    EXPECT_EQ(BucketState::DecodeImage(image.substr(0, size)), nullptr) << size;
  }
}

TEST_F(BucketStateTest, PagesListEachUserKeyOnce) {
  const std::string value(100'000, 'v');
  std::multiset<std::string> expected;
  for (int index = 0; index < 200; ++index) Put(*expected.insert(std::to_string(index)), value);
  Put(MakeTokenKey("hidden"), "");
  std::multiset<std::string> listed;
  int page_count = 0;
  for (KeyPage page; page_count == 0 || page.next_hash != 0; ++page_count) {
    page = BuildKeyPage(state_.table(), page.next_hash);
    for (const KeyPage::Item& item : page.items) listed.insert(item.key);
  }
  EXPECT_EQ(listed, expected);
  EXPECT_GT(page_count, 1);
}

TEST(WriteRateTrackerTest, FlagsFrequentKeyAmongColdOnesAndForgetsIt) {
  WriteRateTracker tracker;
  for (int index = 0; index < 6400; ++index) {
    EXPECT_EQ(tracker.Observe(std::to_string(index), true, kNowMs), 0);
    if (index % 64 == 0) tracker.Observe("bank", true, kNowMs);
  }
  EXPECT_EQ(tracker.Observe("bank", false, kNowMs), 6);
  ASSERT_EQ(tracker.ListHotKeys(5, kNowMs).size(), 1);
  EXPECT_EQ(tracker.Observe("bank", false, kNowMs + 2000), 0);
}

TEST_F(BucketStateTest, ElementCountFollowsRandomOperationsAndSurvivesAnImage) {
  std::mt19937 random(1);
  for (int step = 0; step < 5000; ++step) {
    Execute({DrawOperation(random)});
    size_t expected_count = 0;
    state_.table().records().VisitAll(
        [&](const Record& record) { expected_count += 1 + record.GetView().GetFieldCount(); });
    ASSERT_EQ(state_.table().element_count(), expected_count);
    ASSERT_EQ(BucketState::DecodeImage(EncodeImage())->table().element_count(), expected_count);
  }
}

}  // namespace
}  // namespace pairkv
