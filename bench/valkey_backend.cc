#include "bench/valkey_backend.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "absl/container/inlined_vector.h"
#include "bench/key_space.h"
#include "bench/resp_pipeline.h"
#include "bench/task_queue.h"
#include "common/check.h"

namespace pairkv::bench {
namespace {

enum Script : uint8_t { kVersionedScript, kGuardedScript, kScriptCount };

constexpr std::array<std::string_view, kScriptCount> kScriptSources = {
    // ARGV: each key's expected version, then each key's new value.
    // Returns 0, or the index and the value of the first key whose version differs.
    R"(local count = #KEYS
for i = 1, count do
  if redis.call('GETRANGE', KEYS[i], '0', '7') ~= ARGV[i] then
    return {i - 1, redis.call('GET', KEYS[i])}
  end
end
for i = 1, count do redis.call('SET', KEYS[i], ARGV[count + i]) end
return 0)",
    // ARGV: each key's increment, then each key's hash field or ''.
    // Returns the sums, or nil if a balance would become negative.
    R"(local count = #KEYS
for i = 1, count do
  local amount, field = tonumber(ARGV[i]), ARGV[count + i]
  if amount < 0 then
    local balance = field == '' and redis.call('GET', KEYS[i]) or redis.call('HGET', KEYS[i], field)
    if tonumber(balance) < -amount then return nil end
  end
end
local sums = {}
for i = 1, count do
  local field = ARGV[count + i]
  sums[i] = field == '' and redis.call('INCRBY', KEYS[i], ARGV[i])
      or redis.call('HINCRBY', KEYS[i], field, ARGV[i])
end
return sums)"};

using Arguments = absl::InlinedVector<std::string_view, 16>;
using Type = resp::Value::Type;

Arguments BuildCommand(const Operation& operation) {
  switch (operation.code) {
    case OpCode::kGet:
      return {"GET", operation.key};
    case OpCode::kHashGetAll:
      return {"HGETALL", operation.key};
    case OpCode::kSet:
      return {"SET", operation.key, operation.value};
    case OpCode::kHashSet:
      return {"HSET", operation.key, operation.field, operation.value};
    default:
      PAIRKV_CHECK(operation.code == OpCode::kDelete, "operation code {} is not supported",
                   static_cast<int>(operation.code));
      return {"DEL", operation.key};
  }
}

OperationResult ConvertValue(resp::Value& reply) {
  OperationResult result{.found = reply.type == Type::kString || !reply.elements.empty(),
                         .value = std::move(reply.text)};
  std::memcpy(&result.version, result.value.data(),
              std::min(sizeof(result.version), result.value.size()));
  for (resp::Value& element : reply.elements) result.items.push_back(std::move(element.text));
  return result;
}

Result ConvertVersionedReply(resp::Value& reply, size_t operation_count) {
  if (reply.type == Type::kInteger) {
    return {Outcome::kCommitted, std::vector<OperationResult>(operation_count)};
  }
  if (reply.elements.size() != 2) return {Outcome::kUnknown};
  return {.outcome = Outcome::kCheckFailed,
          .failed_index = static_cast<size_t>(reply.elements[0].integer),
          .current = ConvertValue(reply.elements[1])};
}

Result ConvertGuardedReply(const resp::Value& reply, const std::vector<Operation>& operations) {
  if (reply.type != Type::kArray) {
    return {reply.type == Type::kNull ? Outcome::kCheckFailed : Outcome::kUnknown};
  }
  Result result{Outcome::kCommitted, std::vector<OperationResult>(operations.size())};
  auto sum = reply.elements.begin();
  for (size_t index = 0; index < operations.size() && sum != reply.elements.end(); ++index) {
    if (IsWrite(operations[index].code)) result.results[index].number = (sum++)->integer;
  }
  return result;
}

class ValkeyBackend final : public Backend {
 public:
  ValkeyBackend(Runtime& runtime, const ValkeyOptions& options) : runtime_(runtime) {
    for (const std::string& address : options.addresses) {
      Shard& shard = shards_.emplace_back();
      shard.main = std::make_unique<RespPipeline>(runtime, "Valkey", address,
                                                  options.mode != ValkeyMode::kAsynchronous);
      if (options.mode == ValkeyMode::kSyncedWrites) {
        shard.reads = std::make_unique<RespPipeline>(runtime, "Valkey", address, false);
      }
    }
  }

  void WaitUntilReady(StatusCallback done) override {
    RunTasks(
        runtime_, {.task_count = shards_.size() * kScriptCount},
        [this](size_t index, StatusCallback task_done) {
          LoadScript(shards_[index / kScriptCount], index % kScriptCount, std::move(task_done));
        },
        std::move(done));
  }

  void Execute(std::vector<Operation> operations, ResultCallback done) override {
    Shard& shard = shards_[GetPartition(operations.front().key)];
    const OpCode code = operations.front().code;
    if (code == OpCode::kCheckVersion) {
      SendVersionedTrade(shard, operations, std::move(done));
    } else if (IsCheck(code) || code == OpCode::kIncrement || code == OpCode::kHashIncrement) {
      SendGuardedTrade(shard, std::move(operations), std::move(done));
    } else {
      SendCommands(shard, operations, std::move(done));
    }
  }

  size_t GetPartitionCount() const override { return shards_.size(); }
  size_t GetPartition(std::string_view key) const override {
    return KeySpace::GetShardOfName(key, shards_.size());
  }
  size_t GetServerCount() const override { return shards_.size(); }
  bool HasOrderedVersions() const override { return false; }

  void CompareCopies(size_t /*partition*/, StatusCallback done) override {
    runtime_.Defer([done = std::move(done)]() mutable {
      done(absl::UnimplementedError("the Valkey back end does not know the replicas"));
    });
  }

 private:
  struct Shard {
    std::unique_ptr<RespPipeline> main;
    std::unique_ptr<RespPipeline> reads;  // Null if reads use `main`.
  };

  // Also tries WAITAOF, so that a server without it or without a replica is reported at once.
  void LoadScript(Shard& shard, size_t script, StatusCallback done) {
    shard.main->Send({"SCRIPT", "LOAD", kScriptSources[script]}, true,
                     [this, script, done = std::move(done)](const resp::Value& reply) mutable {
                       script_hashes_[script] = reply.text;
                       done(reply.type == Type::kString
                                ? absl::OkStatus()
                                : absl::FailedPreconditionError(reply.text));
                     });
  }

  // The commands are pipelined but not atomic, which suffices for one key, loading and the audit.
  static void SendCommands(Shard& shard, const std::vector<Operation>& operations,
                           ResultCallback done) {
    struct Call {
      Result result{Outcome::kCommitted};
      size_t operation_count = 0;
      ResultCallback done;
    };
    const auto call = std::make_shared<Call>();
    call->operation_count = operations.size();
    call->done = std::move(done);
    const bool is_write = IsWrite(operations.front().code);
    RespPipeline& pipeline = !is_write && shard.reads ? *shard.reads : *shard.main;
    for (const Operation& operation : operations) {
      pipeline.Send(BuildCommand(operation), is_write, [call](resp::Value& reply) {
        if (reply.type == Type::kError) call->result.outcome = Outcome::kUnknown;
        call->result.results.push_back(ConvertValue(reply));
        if (call->result.results.size() == call->operation_count) {
          call->done(std::move(call->result));
        }
      });
    }
  }

  // `operations` is one check for each key, then one write for each key.
  void SendVersionedTrade(Shard& shard, const std::vector<Operation>& operations,
                          ResultCallback done) {
    const size_t key_count = operations.size() / 2;
    const std::string key_count_text = std::to_string(key_count);
    Arguments arguments = {"EVALSHA", script_hashes_[kVersionedScript], key_count_text};
    arguments.resize(3 + 3 * key_count);
    for (size_t index = 0; index < key_count; ++index) {
      const Operation& check = operations[index];
      arguments[3 + index] = check.key;
      arguments[3 + key_count + index] = {reinterpret_cast<const char*>(&check.number),
                                          sizeof(check.number)};
      arguments[3 + 2 * key_count + index] = operations[key_count + index].value;
    }
    shard.main->Send(arguments, true,
                     [key_count, done = std::move(done)](resp::Value& reply) mutable {
                       done(ConvertVersionedReply(reply, 2 * key_count));
                     });
  }

  // The script derives the guards from the negative increments.
  void SendGuardedTrade(Shard& shard, std::vector<Operation> operations, ResultCallback done) {
    absl::InlinedVector<const Operation*, 4> increments;
    for (const Operation& operation : operations) {
      if (IsWrite(operation.code)) increments.push_back(&operation);
    }
    const size_t key_count = increments.size();
    const std::string key_count_text = std::to_string(key_count);
    absl::InlinedVector<std::string, 4> amounts(key_count);
    Arguments arguments = {"EVALSHA", script_hashes_[kGuardedScript], key_count_text};
    arguments.resize(3 + 3 * key_count);
    for (size_t index = 0; index < key_count; ++index) {
      amounts[index] = std::to_string(increments[index]->number);
      arguments[3 + index] = increments[index]->key;
      arguments[3 + key_count + index] = amounts[index];
      arguments[3 + 2 * key_count + index] = increments[index]->field;
    }
    // Moving the vector leaves its elements, which `arguments` borrows from, where they are.
    shard.main->Send(
        arguments, true,
        [operations = std::move(operations), done = std::move(done)](
            const resp::Value& reply) mutable { done(ConvertGuardedReply(reply, operations)); });
  }

  Runtime& runtime_;
  std::vector<Shard> shards_;
  std::array<std::string, kScriptCount> script_hashes_;
};

}  // namespace

std::unique_ptr<Backend> CreateValkeyBackend(Runtime& runtime, const ValkeyOptions& options) {
  return std::make_unique<ValkeyBackend>(runtime, options);
}

}  // namespace pairkv::bench
