#include "bench/gateway_backend.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "bench/key_space.h"
#include "bench/resp_pipeline.h"
#include "common/check.h"

namespace pairkv::bench {
namespace {

// Of one pool. Further calls are pipelined behind others.
constexpr size_t kMaxConnectionCount = 64;
// The commands of a block before its operations: TXN.ID.
constexpr size_t kPrefixCommandCount = 1;

using Type = resp::Value::Type;

void IgnoreReply(resp::Value& /*reply*/) {}

// An error of a queued command also fails the EXEC, so its own reply is ignored.
void QueueOperation(const Operation& operation, bool is_provisional, RespPipeline& pipeline) {
  const std::string number = std::to_string(operation.number);
  const auto send = [&pipeline](absl::Span<const std::string_view> command) {
    pipeline.Send(command, true, IgnoreReply);
  };
  switch (operation.code) {
    case OpCode::kSet:
      return send({"SET", operation.key, operation.value});
    case OpCode::kIncrement:
      return send({"INCRBY", operation.key, number});
    case OpCode::kHashIncrement:
      return send({"HINCRBY", operation.key, operation.field, number});
    case OpCode::kCheckVersion:
      if (is_provisional) return send({"CHECK", operation.key, "VERSION", number, "PROVISIONAL"});
      return send({"CHECK", operation.key, "VERSION", number});
    default:
      PAIRKV_CHECK(operation.code == OpCode::kCheckMin, "operation code {} is not supported",
                   static_cast<int>(operation.code));
      if ((operation.flags & kOnField) == 0) return send({"CHECK", operation.key, "MIN", number});
      return send({"HCHECK", operation.key, operation.field, "MIN", number});
  }
}

// With this tag, a token's record lies in the bucket of the busiest key, and adds no participant.
const std::string& ChooseTokenTag(const std::vector<Operation>& operations) {
  const auto bank = std::find_if(operations.begin(), operations.end(), [](const Operation& item) {
    return KeySpace::IsBankName(item.key);
  });
  return (bank == operations.end() ? operations.front() : *bank).key;
}

// The text of a failed check is "CHECKFAILED command N (check) did not hold at version V; nothing
// was applied; value BASE64", where N counts from 1. Without the value, the result has a key that
// is found and empty, which UpdateLoop reads again.
Result ConvertError(const std::string& text) {
  constexpr size_t kVersionIndex = 9;
  constexpr size_t kValueIndex = 14;
  const std::vector<std::string> words =
      absl::StrSplit(text, absl::ByAnyChar(" ;"), absl::SkipEmpty());
  OperationResult current{.found = true};
  size_t command_number = 0;
  if (words[0] == "CHECKFAILED" && words.size() > kVersionIndex &&
      absl::SimpleAtoi(words[kVersionIndex], &current.version) &&
      (words.size() <= kValueIndex || absl::Base64Unescape(words[kValueIndex], &current.value)) &&
      absl::SimpleAtoi(words[2], &command_number) && command_number > kPrefixCommandCount) {
    return {.outcome = Outcome::kCheckFailed,
            .failed_index = command_number - 1 - kPrefixCommandCount,
            .current = std::move(current)};
  }
  if (words[0] == "TRYAGAIN") return {Outcome::kUnavailable};
  if (words[0] == "UNKNOWN" || words[0] == RespPipeline::kConnectionError) {
    return {Outcome::kUnknown};
  }
  return {.outcome = Outcome::kInvalid, .error = ErrorCode::kInvalidOperation};
}

Result ConvertReadReply(OpCode code, resp::Value& reply) {
  if (reply.type == Type::kError) return ConvertError(reply.text);
  Result result{Outcome::kCommitted};
  OperationResult& value = result.results.emplace_back();
  if (code == OpCode::kHashGetAll) {
    value.found = !reply.elements.empty();
    for (resp::Value& element : reply.elements) value.items.push_back(std::move(element.text));
  } else if (reply.elements.size() == 2) {
    value.found = reply.elements[0].type == Type::kString;
    value.value = std::move(reply.elements[0].text);
    if (!absl::SimpleAtoi(reply.elements[1].text, &value.version)) {
      value.version = static_cast<uint64_t>(reply.elements[1].integer);
    }
  }
  return result;
}

Result ConvertExecReply(const resp::Value& reply) {
  if (reply.type == Type::kError) return ConvertError(reply.text);
  if (reply.type == Type::kNull) return {Outcome::kConflict};
  Result result{Outcome::kCommitted};
  for (size_t index = kPrefixCommandCount; index < reply.elements.size(); ++index) {
    result.results.push_back({.number = reply.elements[index].integer});
  }
  return result;
}

class GatewayBackend final : public Backend {
 public:
  GatewayBackend(Runtime& runtime, std::string address, std::string password,
                 bool uses_provisional_values, std::shared_ptr<Backend> native)
      : runtime_(runtime),
        address_(std::move(address)),
        password_(std::move(password)),
        uses_provisional_values_(uses_provisional_values),
        native_(std::move(native)),
        token_prefix_(runtime.GenerateRandom()) {}

  void WaitUntilReady(StatusCallback done) override {
    ChooseConnection().Send({"PING"}, false,
                            [this, done = std::move(done)](const resp::Value& reply) mutable {
                              if (reply.type == Type::kError) {
                                done(absl::FailedPreconditionError(reply.text));
                              } else {
                                native_->WaitUntilReady(std::move(done));
                              }
                            });
  }

  void Execute(std::vector<Operation> operations, ResultCallback done) override {
    native_->Execute(std::move(operations), std::move(done));
  }

  // `request` is either one read, or checks and writes.
  void ExecuteWithOptions(CallRequest request, ResultCallback done) override {
    RespPipeline& pipeline = ChooseConnection();
    const Operation& first = request.operations.front();
    if (first.code == OpCode::kGet || first.code == OpCode::kHashGetAll) {
      absl::InlinedVector<std::string_view, 3> command = {
          first.code == OpCode::kGet ? "GETV" : "HGETALL", first.key};
      if (uses_provisional_values_ && request.options.is_checked_later) {
        command.push_back("PROVISIONAL");
      }
      pipeline.Send(command, false,
                    [code = first.code, done = std::move(done)](resp::Value& reply) mutable {
                      done(ConvertReadReply(code, reply));
                    });
      return;
    }
    const std::string token = fmt::format("{{{}}}{:x}-{:x}", ChooseTokenTag(request.operations),
                                          token_prefix_, ++token_count_);
    pipeline.Send({"MULTI"}, true, IgnoreReply);
    pipeline.Send({"TXN.ID", token}, true, IgnoreReply);
    for (const Operation& operation : request.operations) {
      QueueOperation(operation, uses_provisional_values_, pipeline);
    }
    pipeline.Send({"EXEC"}, true, [done = std::move(done)](const resp::Value& reply) mutable {
      done(ConvertExecReply(reply));
    });
  }

  size_t GetPartitionCount() const override { return native_->GetPartitionCount(); }
  size_t GetPartition(std::string_view key) const override { return native_->GetPartition(key); }
  size_t GetServerCount() const override { return native_->GetServerCount(); }
  bool HasOrderedVersions() const override { return false; }
  bool HasReservations() const override { return true; }
  void CompareCopies(size_t partition, StatusCallback done) override {
    native_->CompareCopies(partition, std::move(done));
  }

 private:
  RespPipeline& ChooseConnection() {
    const auto idle = std::find_if(pool_.begin(), pool_.end(),
                                   [](const auto& pipeline) { return pipeline->IsIdle(); });
    if (idle != pool_.end()) return **idle;
    if (pool_.size() == kMaxConnectionCount) {
      return *pool_[runtime_.GenerateRandom() % pool_.size()];
    }
    RespPipeline& pipeline =
        *pool_.emplace_back(std::make_unique<RespPipeline>(runtime_, "gateway", address_, false));
    if (!password_.empty()) pipeline.Send({"AUTH", password_}, false, IgnoreReply);
    return pipeline;
  }

  Runtime& runtime_;
  const std::string address_;
  const std::string password_;
  const bool uses_provisional_values_;
  const std::shared_ptr<Backend> native_;
  const uint64_t token_prefix_;
  uint64_t token_count_ = 0;
  std::vector<std::unique_ptr<RespPipeline>> pool_;
};

}  // namespace

std::unique_ptr<Backend> CreateGatewayBackend(Runtime& runtime, std::string address,
                                              std::string password, bool uses_provisional_values,
                                              std::shared_ptr<Backend> native) {
  return std::make_unique<GatewayBackend>(runtime, std::move(address), std::move(password),
                                          uses_provisional_values, std::move(native));
}

}  // namespace pairkv::bench
