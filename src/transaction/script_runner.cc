#include "transaction/script_runner.h"

#include <algorithm>

#include "common/check.h"
#include "protocol/keys.h"
#include "protocol/script_request.h"
#include "store/mutation_list.h"
#include "store/voted_record.h"

namespace pairkv {
namespace {

constexpr uint64_t kScriptStepsPerMicrosecond = 200;

}  // namespace

Verdict ScriptRunner::AdmitScript(const OperationView& script) {
  const std::string_view source = GetScriptSource(script);
  if ((!source.empty() || !engine_.HasScript(script.field)) &&
      ComputeLongDigest(source) != script.field) {
    return {ReplyCode::kInvalid,
            source.empty() ? ErrorCode::kScriptNotCached : ErrorCode::kInvalidOperation};
  }
  if (!throttle_.IsAdmitted(script.field, node_.runtime.GetTime())) {
    node_.CountEvent("long_scripts_refused");
    return {ReplyCode::kOverloaded};
  }
  return {};
}

ScriptRun ScriptRunner::RunScript(Bucket& home, OperationSpan operations,
                                  const OperationView& script, const Evaluation& declared,
                                  const CommitTime& time) {
  const auto script_index = static_cast<uint32_t>(operations.size());
  const auto make_failure = [&](ErrorCode error, std::string_view body = {}) {
    return ScriptRun{{{ReplyCode::kInvalid, error, script_index}, body}};
  };
  // Any number of scripts may have been admitted before the first of them runs.
  if (!throttle_.IsAdmitted(script.field, node_.runtime.GetTime())) {
    node_.CountEvent("long_scripts_refused");
    return {{{ReplyCode::kOverloaded}}};
  }
  if (!ReadKeys(home, operations, declared.body, time)) return {{{ReplyCode::kUnavailable}}};
  if (const std::optional<size_t> key_index = FindOversizedKey()) {
    const auto index = static_cast<uint32_t>(operations.size() - keys_.size() + *key_index);
    return {{{ReplyCode::kInvalid, ErrorCode::kValueTooLarge, index}}};
  }
  // To the engine, an empty source is a missing one.
  static const std::string kEmptySourceDigest = ComputeLongDigest({});
  if (script.field == kEmptySourceDigest) engine_.LoadScript(script.field, {});
  const ScriptArgumentList arguments = DecodeScriptArguments(script);
  const Time start_time = node_.runtime.ReadPreciseTime();
  const script::ScriptOutput output = engine_.RunScript(
      {.digest = script.field,
       .body = GetScriptSource(script),
       .keys = keys_,
       .arguments = arguments,
       .now_ms = time.unix_time_ms,
       .random_seed = node_.runtime.GenerateRandom(),
       .is_read_only = static_cast<ScriptAccess>(script.flags) == ScriptAccess::kReadOnly});
  if (output.status == script::ScriptStatus::kBodyMissing) {
    return make_failure(ErrorCode::kScriptNotCached);
  }
  ++run_counter_;
  // No time passes in the simulator, so there only the steps count.
  const Duration cpu_time = std::min(output.cpu_time, node_.runtime.ReadPreciseTime() - start_time);
  throttle_.RecordRun(script.field,
                      std::max(cpu_time, Duration(output.step_count / kScriptStepsPerMicrosecond)));
  if (output.status == script::ScriptStatus::kFailed) {
    node_.CountEvent("script_failures");
    return make_failure(ErrorCode::kScriptFailed, output.reply);
  }
  AppendResults(output);
  // The limit holds even if the token's bucket is the home, so that the choice has no effect.
  const bool has_token = keys_.size() < operations.size();
  if (has_token && results_.size() > kMaxDeferredResultBytes) {
    return make_failure(ErrorCode::kResultTooLarge);
  }

  ScriptRun run;
  mutations_.Reset(kMaxIdleBufferBytes);
  mutations_.Append(declared.mutations);
  size_t copied_bytes = results_.size();
  for (size_t index = 0; index < keys_.size(); ++index) {
    const std::string_view mutations = output.mutations[index];
    if (!keys_[index].needs_whole_value) {
      mutations_.Append(mutations);
    } else if (!mutations.empty()) {
      AddDeferredWrite(operations, index, mutations, run);
      copied_bytes += mutations.size();
    }
  }
  run.evaluation = {.body = results_.view(), .mutations = mutations_.view()};
  if (!run.has_writes()) return run;
  if (const auto refusal = evaluator_.FindRefusal(home, mutations_.view(), copied_bytes)) {
    return {*refusal};
  }
  return run;
}

bool ScriptRunner::ReadKeys(const Bucket& home, OperationSpan operations,
                            std::string_view declared_results, const CommitTime& time) {
  keys_.clear();
  declarations_.clear();
  results_.Reset(kMaxIdleBufferBytes);
  Decoder decoder(declared_results);
  for (const OperationView& operation : operations) {
    ResultView result;
    if (!decoder.Read(result)) return false;
    if (!IsDeclaration(operation.code)) {
      Encoder(results_).Write(result);
      continue;
    }
    script::ScriptKey& key = keys_.emplace_back(
        script::ScriptKey{.key = operation.key,
                          .growth_error = static_cast<ErrorCode>(result.number),
                          .needs_whole_value = (operation.flags & kReturnRecord) != 0});
    Declaration& declaration = declarations_.emplace_back(
        Declaration{{result.found, result.log2_write_rate, result.version}});
    if (!key.needs_whole_value) {
      key.record = home.state.table().Find(operation.key);
      declaration.write_version =
          home.state.table().ToClientVersion(home.state.position().index + 1);
      continue;
    }
    Decoder value(result.value);
    VotedRecord voted;
    if (!value.Read(voted)) return false;
    // This is the time of the script, unless the two clocks differ.
    uint64_t key_time_ms = voted.evaluation_time_ms + time.GetDelayMs(voted.evaluation_time_ms);
    if (voted.expiry_ms != 0) key_time_ms = std::min(key_time_ms, voted.expiry_ms - 1);
    declaration.write_version = voted.write_version;
    key.clock_offset_ms = static_cast<int64_t>(key_time_ms - time.unix_time_ms);
    key.record = {voted.type, result.version, voted.expiry_ms, value.remaining()};
  }
  return true;
}

std::optional<size_t> ScriptRunner::FindOversizedKey() const {
  const auto get_voted_bytes = [](const script::ScriptKey& key) {
    return key.needs_whole_value ? key.record.value.size() : 0;
  };
  size_t byte_count = 0;
  for (const script::ScriptKey& key : keys_) byte_count += get_voted_bytes(key);
  if (byte_count <= kMaxScriptBytes) return std::nullopt;
  return std::ranges::max_element(keys_, {}, get_voted_bytes) - keys_.begin();
}

void ScriptRunner::AppendResults(const script::ScriptOutput& output) {
  Encoder encoder(results_);
  for (size_t index = 0; index < keys_.size(); ++index) {
    ResultView& result = declarations_[index].result;
    if (!output.mutations[index].empty()) {
      StagedKey key(keys_[index].key, keys_[index].record);
      for (const Mutation& mutation : DecodeMutations(output.mutations[index])) {
        key.Stage(mutation, declarations_[index].write_version);
      }
      result.found = key.exists();
      result.version = key.version();
    } else if (const auto first =
                   std::ranges::find(keys_, keys_[index].key, &script::ScriptKey::key);
               first - keys_.begin() < static_cast<ptrdiff_t>(index)) {
      result = declarations_[static_cast<size_t>(first - keys_.begin())].result;
    }
    encoder.Write(result);
  }
  encoder.Write(ResultView{.value = output.reply});
}

void ScriptRunner::AddDeferredWrite(OperationSpan operations, size_t key_index,
                                    std::string_view mutations, ScriptRun& run) const {
  const script::ScriptKey& key = keys_[key_index];
  Mutation mutation;
  PAIRKV_CHECK(Decode(mutations, mutation) && ReplacesKey(mutation.type),
               "a partial write of the script's key at index={}", key_index);
  const size_t index = operations.size() - keys_.size() + key_index;
  const int64_t growth_bytes = std::ssize(mutation.value) - std::ssize(key.record.value);
  if (growth_bytes > operations[index].number) {
    run.missing_reservations.emplace_back(index, growth_bytes + growth_bytes / 4);
  }
  const BucketId bucket = ComputeBucket(key.key, node_.map.bucket_count());
  auto write = std::ranges::lower_bound(run.deferred_writes, bucket, {}, &DeferredWrite::bucket);
  if (write == run.deferred_writes.end() || write->bucket != bucket) {
    write = run.deferred_writes.insert(write, {bucket});
  }
  write->mutations += mutations;
}

}  // namespace pairkv
