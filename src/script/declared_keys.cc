#include "script/declared_keys.h"

#include <algorithm>

#include "commands/command_table.h"
#include "commands/errors.h"
#include "commands/glob.h"
#include "protocol/keys.h"
#include "protocol/result_conversion.h"
#include "script/sandbox.h"

namespace pairkv::script {
namespace {

constexpr uint64_t kStepsPerOperation = 32;
constexpr uint64_t kStepsPerField = 8;
constexpr size_t kMaxIdleMutationBytes = 4096;

const commands::CommandSpec* FindDataCommand(std::string_view name) {
  static const commands::CommandTable<commands::CommandSpec> kTable(commands::ListDataCommands());
  return kTable.FindCommand(name);
}

void ChargeWholeValue(const StagedKey& key) {
  ChargeSteps(key.value_bytes() / kCopiedBytesPerStep + key.field_count() * kStepsPerField);
}

}  // namespace

void DeclaredKeys::StartScript(const ScriptInput& input) {
  input_ = &input;
  evaluator_.StartOperations(input.now_ms);
  for (size_t index = 0; index < keys_.size(); ++index) {
    mutations_[index].Reset(kMaxIdleMutationBytes);
  }
  keys_.clear();
  mutations_.resize(std::max(mutations_.size(), input.keys.size()));
  for (const ScriptKey& key : input.keys) {
    keys_.emplace_back(key.key, key.record);
    if (key.record.is_packed_hash()) ChargeSteps(keys_.back().field_count());
  }
  mutation_bytes_ = 0;
}

void DeclaredKeys::RunCommand(commands::Arguments& arguments, commands::ReplyBuilder& reply) {
  if (!BuildOperations(arguments) || !FindOperationKeys()) return reply.WriteError(context_->error);
  result_.results.clear();
  for (size_t index = 0; index < operations_.size(); ++index) {
    if (!EvaluateOperation(operations_[index], key_indexes_[index],
                           result_.results.emplace_back())) {
      return commands::FormatFailure(context_->name, result_, reply);
    }
  }
  if (context_->field_pattern) FilterFields(*context_->field_pattern, result_.results.back().items);
  context_->formatter(result_.results, reply);
}

bool DeclaredKeys::BuildOperations(commands::Arguments& arguments) {
  const commands::CommandSpec* spec = FindDataCommand(arguments[0]);
  operations_.clear();
  commands::CommandContext& context =
      context_.emplace(commands::CommandContext{spec == nullptr ? "" : spec->name, arguments,
                                                operations_, static_cast<int64_t>(input_->now_ms)});
  if (spec == nullptr) {
    context.Fail("ERR Unknown command called from script: " +
                 commands::QuoteArgument(arguments[0]));
    return false;
  }
  context.CheckArity(spec->arity);
  if (!context.error.empty()) {
    context.error = "ERR Wrong number of args calling command from script";
  } else if (input_->is_read_only && (spec->flags & commands::kWriteCommand) != 0) {
    context.Fail("ERR Write commands are not allowed from read-only scripts.");
  } else {
    spec->handler(context);
  }
  // A written key gets its version only when the script commits.
  if (context.reads_versions || (spec->flags & commands::kOnlyInMulti) != 0) {
    context.Fail("ERR This command is not allowed from script");
  }
  return context.error.empty();
}

bool DeclaredKeys::FindOperationKeys() {
  key_indexes_.clear();
  for (const Operation& operation : operations_) {
    ChargeSteps(kStepsPerOperation + operation.key.size() * keys_.size() / kCopiedBytesPerStep);
    const auto key = std::find_if(keys_.begin(), keys_.end(), [&](const StagedKey& candidate) {
      return UnescapeKey(candidate.key()) == operation.key;
    });
    if (key == keys_.end()) {
      context_->Fail("ERR Script attempted to access a key that is not in KEYS: " +
                     commands::QuoteArgument(operation.key));
      return false;
    }
    key_indexes_.push_back(static_cast<size_t>(key - keys_.begin()));
  }
  return true;
}

bool DeclaredKeys::EvaluateOperation(const Operation& operation, size_t key_index,
                                     OperationResult& result) {
  Sandbox& sandbox = Sandbox::GetCurrent();
  StagedKey& key = keys_[key_index];
  OperationView view{operation.code,  operation.flags, key.key(),
                     operation.field, operation.value, operation.number};
  if (IsWrite(view.code)) {  // `key` keeps referring to them.
    view.field = sandbox.CopyString(view.field);
    view.value = sandbox.CopyString(view.value);
  }
  if (view.code == OpCode::kHashGetAll) ChargeWholeValue(key);
  sandbox.ChargeSteps(key.field_count() / 64);  // Another bucket's hash is searched linearly.
  evaluator_.set_now_ms(input_->now_ms +
                        static_cast<uint64_t>(input_->keys[key_index].clock_offset_ms));
  const OperationEvaluation evaluation =
      evaluator_.EvaluateOperation(view, key, input_->keys[key_index].growth_error);
  if (evaluation.error != ErrorCode::kNone || !evaluation.has_passed) {
    // A value that is too large has been staged, so no pcall may continue after that error.
    if (!evaluation.mutations.empty()) {
      sandbox.Abort(commands::DescribeError(evaluation.error, context_->name));
    }
    result_.outcome = evaluation.has_passed ? Outcome::kInvalid : Outcome::kCheckFailed;
    result_.error = evaluation.error;
    return false;
  }
  AddMutationBytes(evaluation.mutations.size());
  mutations_[key_index].Append(evaluation.mutations);
  sandbox.ChargeBytes(evaluation.result.value.size());
  ConvertResult(view.code, evaluation.result, result);
  return true;
}

void DeclaredKeys::FilterFields(std::string_view pattern, std::vector<std::string>& items) {
  for (size_t index = 0; index < items.size(); index += 2) {
    ChargeSteps(items[index].size() * (pattern.size() / 64 + 1));
  }
  ChargeSteps(pattern.size() * kStepsPerOperation);
  const commands::GlobPattern glob(pattern);
  size_t kept_count = 0;
  for (size_t index = 0; index < items.size(); index += 2) {
    if (!glob.Matches(items[index])) continue;
    items[kept_count++].swap(items[index]);
    items[kept_count++].swap(items[index + 1]);
  }
  items.resize(kept_count);
}

std::span<const std::string_view> DeclaredKeys::CollectMutations() {
  mutation_views_.clear();
  mutation_bytes_ = 0;
  for (size_t index = 0; index < keys_.size(); ++index) {
    ByteBuffer& mutations = mutations_[index];
    if (!mutations.empty() && input_->keys[index].needs_whole_value) {
      mutations.Clear();
      EncodeWholeValue(keys_[index], mutations);
    }
    AddMutationBytes(mutations.size());
    mutation_views_.push_back(mutations.view());
  }
  return mutation_views_;
}

void DeclaredKeys::EncodeWholeValue(StagedKey& key, ByteBuffer& output) {
  ChargeWholeValue(key);
  Mutation mutation{key.exists() ? MutationType::kPut : MutationType::kDelete,
                    key.key(),
                    {},
                    key.GetString(),
                    key.expiry_ms()};
  if (key.type() == ValueType::kHash) {
    hash_value_.Reset(kMaxIdleMutationBytes);
    Encoder encoder(hash_value_);
    key.EncodeFields(encoder);
    mutation.type = MutationType::kPutHash;
    mutation.value = hash_value_.view();
  }
  Encoder(output).Write(mutation);
}

void DeclaredKeys::AddMutationBytes(size_t byte_count) {
  mutation_bytes_ += byte_count;
  if (mutation_bytes_ > kMaxScriptBytes) {
    Sandbox::GetCurrent().Abort("ERR script exceeded the limit of 256 KiB of writes");
  }
}

}  // namespace pairkv::script
