// The keys of a running script, under its earlier writes.
#ifndef PAIRKV_SCRIPT_DECLARED_KEYS_H_
#define PAIRKV_SCRIPT_DECLARED_KEYS_H_

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "commands/command.h"
#include "script/script_engine.h"
#include "store/evaluator.h"

namespace pairkv::script {

// All functions run within Sandbox::Execute, and may abort the script.
class DeclaredKeys {
 public:
  // `input` is within the limits, and outlives the script.
  void StartScript(const ScriptInput& input);
  // Consumes `arguments`. A command that writes an error to `reply` has had no effect.
  void RunCommand(commands::Arguments& arguments, commands::ReplyBuilder& reply);
  // Returns ScriptOutput::mutations.
  std::span<const std::string_view> CollectMutations();

 private:
  // Each returns false after it has failed `context_`.
  bool BuildOperations(commands::Arguments& arguments);
  bool FindOperationKeys();
  // Returns false after it has set the outcome and the error of `result_`.
  bool EvaluateOperation(const Operation& operation, size_t key_index, OperationResult& result);
  void FilterFields(std::string_view pattern, std::vector<std::string>& items);
  void EncodeWholeValue(StagedKey& key, ByteBuffer& output);
  void AddMutationBytes(size_t byte_count);

  const ScriptInput* input_ = nullptr;
  Evaluator evaluator_;
  // By the index in ScriptInput::keys.
  std::vector<StagedKey> keys_;
  std::vector<ByteBuffer> mutations_;  // May be longer.
  std::vector<std::string_view> mutation_views_;
  size_t mutation_bytes_ = 0;

  // Of the current command. They are members because an abort runs no destructor.
  std::optional<commands::CommandContext> context_;
  std::vector<Operation> operations_;
  std::vector<size_t> key_indexes_;  // For each operation.
  Result result_;
  ByteBuffer hash_value_;
};

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_DECLARED_KEYS_H_
