// Bucket images, log entries and operations.
#include "common/check.h"
#include "protocol/absence_stamp.h"
#include "store/evaluator.h"
#include "store/key_page.h"
#include "store/validation.h"
#include "tests/fuzz/targets/fuzz_target.h"

namespace pairkv::fuzz {
namespace {

std::string EncodeImage(const BucketState& state) {
  ByteBuffer image;
  state.EncodeImage(image);
  return std::string(image.view());
}

// A copy made from the image must equal `state`, whatever input led to it.
void CheckImageRoundTrip(const BucketState& state) {
  const std::unique_ptr<BucketState> copy = BucketState::DecodeImage(EncodeImage(state));
  PAIRKV_CHECK(copy != nullptr, "an encoded image is malformed");
  PAIRKV_CHECK(copy->ComputeDigest() == state.ComputeDigest(), "the digest of the copy differs");
  PAIRKV_CHECK(copy->GetImageBytes() == state.GetImageBytes() &&
                   copy->table().user_key_count() == state.table().user_key_count() &&
                   copy->table().expiries() == state.table().expiries(),
               "the accounting differs: image_bytes={} in the copy, {} in the original",
               copy->GetImageBytes(), state.GetImageBytes());
}

void ApplyEntries(BucketState& state, std::span<const std::string_view> entries) {
  for (const std::string_view entry : entries) {
    const uint64_t digest = state.ComputeDigest();
    PAIRKV_CHECK(state.Apply(entry) || state.ComputeDigest() == digest,
                 "a malformed entry changed the bucket");
  }
}

void RunLogEntries(std::string_view input) {
  BucketState state;
  ApplyEntries(state, SplitParts(input));
  CheckImageRoundTrip(state);
}

// The first part is an image, and the others are entries.
void RunBucketImage(std::string_view input) {
  const std::vector<std::string_view> parts = SplitParts(input);
  const std::unique_ptr<BucketState> state = BucketState::DecodeImage(parts.front());
  if (state == nullptr) return;
  ApplyEntries(*state, std::span(parts).subspan(1));
  CheckImageRoundTrip(*state);
  BuildKeyPage(state->table(), 0);
  state->results().Find(7, 2, {});
  const std::string body = EncodeRequestBody(ListSampleTransactions()[2]);
  if (std::vector<OperationView> reads; Decode(body, reads)) Evaluator().Evaluate(*state, reads, 0);
}

// Returns the results of `operations`, or nothing if they fail.
std::vector<ResultView> ExecuteOperations(Evaluator& evaluator, BucketState& state,
                                          OperationSpan operations) {
  // The clock stands still, so no key is expired.
  constexpr uint64_t kNowMs = 1'000'000;
  const Evaluation evaluation = evaluator.Evaluate(state, operations, kNowMs);
  if (!evaluation.verdict.ok()) {
    PAIRKV_CHECK(
        evaluation.mutations.empty() && evaluation.verdict.failed_index < operations.size(),
        "failed_index={} mutation_bytes={}", evaluation.verdict.failed_index,
        evaluation.mutations.size());
    return {};
  }
  PAIRKV_CHECK(state.Apply(EncodeToString(EntryType::kWrite, WriteEntry{evaluation.mutations})),
               "the mutations are malformed");
  std::vector<ResultView> results(operations.size());
  Decoder decoder(evaluation.body);
  for (ResultView& result : results) decoder.Read(result);
  PAIRKV_CHECK(decoder.ok() && decoder.empty(), "expected {} results", results.size());
  return results;
}

bool AreResultsEqual(const OperationView& operation, const ResultView& first,
                     const ResultView& second) {
  if (first.found != second.found || first.number != second.number) return false;
  // An absence stamp is the index of an entry, which differs between the two buckets.
  if (operation.code == OpCode::kGetType && (operation.flags & kReturnAbsenceStamp) != 0) {
    return first.value.empty() == second.value.empty();
  }
  // The fields of a hash come in any order.
  return operation.code == OpCode::kHashGetAll ? first.value.size() == second.value.size()
                                               : first.value == second.value;
}

// Each part is a transaction. One that commits must give the results of running its operations
// one at a time, which compares the staged view of a key with the stored one.
void RunOperations(std::string_view input) {
  BucketState state;
  BucketState stepped_state;
  Evaluator evaluator;
  Evaluator step_evaluator;
  for (const std::string_view body : SplitParts(input)) {
    std::vector<OperationView> operations;
    if (!Decode(body, operations) || !ValidateOperations(operations).ok()) continue;
    const std::vector<ResultView> results = ExecuteOperations(evaluator, state, operations);
    for (size_t index = 0; index < results.size(); ++index) {
      // The two buckets number their entries differently.
      if (operations[index].code == OpCode::kCheckVersion) continue;
      const auto steps = ExecuteOperations(step_evaluator, stepped_state, {&operations[index], 1});
      PAIRKV_CHECK(
          steps.size() == 1 && AreResultsEqual(operations[index], steps[0], results[index]),
          "the result at index={} differs when its operation runs alone", index);
    }
  }
  CheckImageRoundTrip(state);
}

Inputs GenerateImageSeeds() {
  Inputs seeds;
  BucketState state;
  for (const std::string& entry : ListSampleEntries()) {
    seeds.push_back(JoinParts({EncodeImage(state), entry}));
    PAIRKV_CHECK(state.Apply(entry), "sample entry {} is malformed", seeds.size());
  }
  return seeds;
}

Inputs GenerateOperationSeeds() {
  Inputs bodies;
  std::vector<Operation> all_operations;
  for (const std::vector<Operation>& operations : ListSampleTransactions()) {
    bodies.push_back(EncodeRequestBody(operations));
    all_operations.insert(all_operations.end(), operations.begin(), operations.end());
  }
  return {JoinParts(bodies), EncodeRequestBody(all_operations)};
}

}  // namespace

std::vector<FuzzTarget> ListStoreTargets() {
  return {{"log_entries", RunLogEntries, [] { return Inputs{JoinParts(ListSampleEntries())}; }},
          {"bucket_image", RunBucketImage, GenerateImageSeeds},
          {"operations", RunOperations, GenerateOperationSeeds}};
}

}  // namespace pairkv::fuzz
