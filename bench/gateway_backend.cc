#include "bench/gateway_backend.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "bench/gateway_script.h"
#include "bench/key_space.h"
#include "bench/resp_pipeline.h"
#include "common/check.h"
#include "protocol/script_request.h"

namespace pairkv::bench {
namespace {

// The commands of a block before its operations: TXN.ID.
constexpr size_t kPrefixCommandCount = 1;
// A write with an unknown outcome is resent, as an application would.
constexpr int kMaxSendCount = 4;
constexpr std::string_view kOverloadedCode = "OVERLOADED";
constexpr Duration kResendInterval = std::chrono::milliseconds(100);

using Type = resp::Value::Type;

void IgnoreReply(resp::Value& /*reply*/) {}

// An error of a queued command also fails the EXEC, so its own reply is ignored.
void QueueOperation(const Operation& operation, RespPipeline& pipeline) {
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

// The text of a failed check starts with "CHECKFAILED command N", where N counts from 1. It has no
// value, so the result has a key that is found and empty, which UpdateLoop reads again.
Result ConvertError(const std::string& text) {
  const std::vector<std::string> words = absl::StrSplit(text, ' ');
  size_t command_number = 0;
  if (words[0] == "CHECKFAILED" && words.size() > 2 &&
      absl::SimpleAtoi(words[2], &command_number) && command_number > kPrefixCommandCount) {
    return {.outcome = Outcome::kCheckFailed,
            .failed_index = command_number - 1 - kPrefixCommandCount,
            .current = {.found = true}};
  }
  if (words[0] == "TRYAGAIN" || words[0] == kOverloadedCode) return {Outcome::kUnavailable};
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
    value.version = static_cast<uint64_t>(reply.elements[1].integer);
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
                 GatewayPoolOptions pool_options, std::shared_ptr<Backend> native)
      : runtime_(runtime),
        address_(std::move(address)),
        password_(std::move(password)),
        pool_options_(std::move(pool_options)),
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

  // `request` is one read, checks and writes, or a script.
  void ExecuteWithOptions(CallRequest request, ResultCallback done) override {
    RespPipeline& pipeline = ChooseConnection();
    const Operation& first = request.operations.front();
    if (first.code == OpCode::kGet || first.code == OpCode::kHashGetAll) {
      pipeline.Send({first.code == OpCode::kGet ? "GETV" : "HGETALL", first.key}, false,
                    [code = first.code, done = std::move(done)](resp::Value& reply) mutable {
                      done(ConvertReadReply(code, reply));
                    });
      return;
    }
    const std::string token = fmt::format("{{{}}}{:x}-{:x}", ChooseTokenTag(request.operations),
                                          token_prefix_, ++token_count_);
    SendWrite({&pipeline, std::move(request.operations), token, runtime_.GetUnixTimeMs(),
               std::move(done)});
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
  struct Write {
    RespPipeline* pipeline = nullptr;
    std::vector<Operation> operations;
    std::string token;
    int64_t issue_time_ms = 0;
    ResultCallback done;
    int send_count = 0;
  };

  void SendWrite(Write write) {
    RespPipeline& pipeline = *write.pipeline;
    if (HasScript(write.operations)) {
      const absl::Span<const Operation> operations = write.operations;
      std::string token = write.token;
      const int64_t issue_time_ms = write.issue_time_ms;
      return SendScript(pipeline, operations, std::move(token), issue_time_ms,
                        MakeReplyHandler(std::move(write)));
    }
    pipeline.Send({"MULTI"}, true, IgnoreReply);
    pipeline.Send({"TXN.ID", write.token, "ISSUED", std::to_string(write.issue_time_ms)}, true,
                  IgnoreReply);
    for (const Operation& operation : write.operations) QueueOperation(operation, pipeline);
    pipeline.Send({"EXEC"}, true, MakeReplyHandler(std::move(write)));
  }

  RespPipeline::ReplyCallback MakeReplyHandler(Write write) {
    return [this, write = std::move(write)](const resp::Value& reply) mutable {
      Result result = reply.type == Type::kString
                          ? MakeScriptResult(write.operations.size(), reply.text)
                          : ConvertExecReply(reply);
      // The refusal of a resend says nothing about the earlier sends.
      if (write.send_count > 0 && reply.text.starts_with(kOverloadedCode)) {
        result.outcome = Outcome::kUnknown;
      }
      if (!result.is_unknown() || ++write.send_count == kMaxSendCount)
        return write.done(std::move(result));
      unknown_writes_.push_back(std::move(write));
      resend_timer_.Start(kResendInterval);
    };
  }

  void ResendWrites() {
    for (Write& write : std::exchange(unknown_writes_, {})) {
      RestoreConnection(*write.pipeline);
      SendWrite(std::move(write));
    }
  }

  RespPipeline& RestoreConnection(RespPipeline& pipeline) {
    if (pipeline.Reconnect()) SendHandshake(pipeline);
    return pipeline;
  }

  void SendHandshake(RespPipeline& pipeline) {
    if (!password_.empty()) pipeline.Send({"AUTH", password_}, false, IgnoreReply);
    for (const std::string& command : pool_options_.setup_commands) {
      const std::vector<std::string> words = absl::StrSplit(command, ' ');
      pipeline.Send(std::vector<std::string_view>(words.begin(), words.end()), false, IgnoreReply);
    }
  }

  RespPipeline& ChooseConnection() {
    const auto idle = std::find_if(pool_.begin(), pool_.end(),
                                   [](const auto& pipeline) { return pipeline->IsIdle(); });
    if (idle != pool_.end()) return RestoreConnection(**idle);
    if (pool_.size() == pool_options_.max_connection_count) {
      return *pool_[runtime_.GenerateRandom() % pool_.size()];
    }
    RespPipeline& pipeline =
        *pool_.emplace_back(std::make_unique<RespPipeline>(runtime_, "gateway", address_, false));
    SendHandshake(pipeline);
    return pipeline;
  }

  Runtime& runtime_;
  const std::string address_;
  const std::string password_;
  const GatewayPoolOptions pool_options_;
  const std::shared_ptr<Backend> native_;
  const uint64_t token_prefix_;
  uint64_t token_count_ = 0;
  std::vector<std::unique_ptr<RespPipeline>> pool_;
  std::vector<Write> unknown_writes_;
  Timer resend_timer_{runtime_, [this] { ResendWrites(); }};
};

}  // namespace

std::unique_ptr<Backend> CreateGatewayBackend(Runtime& runtime, std::string address,
                                              std::string password, GatewayPoolOptions pool_options,
                                              std::shared_ptr<Backend> native) {
  return std::make_unique<GatewayBackend>(runtime, std::move(address), std::move(password),
                                          std::move(pool_options), std::move(native));
}

}  // namespace pairkv::bench
