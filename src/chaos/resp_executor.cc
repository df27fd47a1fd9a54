#include "chaos/resp_executor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "chaos/transaction_generator.h"
#include "common/check.h"
#include "protocol/script_reply.h"
#include "protocol/script_request.h"
#include "resp/reply_parser.h"

namespace pairkv {
namespace {

using Command = std::vector<std::string>;
using Type = resp::Value::Type;

// The server promises a reply within 3 s.
constexpr Duration kReplyTimeout = std::chrono::milliseconds(3500);

Command TranslateOperation(const Operation& operation) {
  const std::string& key = operation.key;
  const std::string number = std::to_string(operation.number);
  switch (operation.code) {
    case OpCode::kGet:
      return {"GETV", key};
    case OpCode::kHashGet:
      return {"HGET", key, operation.field};
    case OpCode::kCheckVersion:
      return {"CHECK", key, "VERSION", number};
    case OpCode::kCheckMin:
      return {"CHECK", key, "MIN", number};
    case OpCode::kSet:
      if (operation.number == 0) return {"SET", key, operation.value};
      return {"SET", key, operation.value, "PX", number};
    case OpCode::kDelete:
      return {"DEL", key};
    case OpCode::kIncrement:
      return {"INCRBY", key, number};
    case OpCode::kAppend:
      return {"APPEND", key, operation.value};
    case OpCode::kHashSet:
      return {"HSET", key, operation.field, operation.value};
    default:
      PAIRKV_CHECK(operation.code == OpCode::kHashDelete, "no RESP command for operation code {}",
                   static_cast<int>(operation.code));
      return {"HDEL", key, operation.field};
  }
}

OperationResult ConvertReply(OpCode code, const resp::Value& reply) {
  if (code == OpCode::kGet) {
    OperationResult result = ConvertReply(OpCode::kHashGet, reply.elements.at(0));
    result.version = static_cast<uint64_t>(reply.elements.at(1).integer);
    return result;
  }
  if (code == OpCode::kHashGet) return {.found = reply.type != Type::kNull, .value = reply.text};
  if (code == OpCode::kDelete || code == OpCode::kHashDelete) return {.found = reply.integer != 0};
  return {.number = reply.integer};
}

Outcome ConvertError(std::string_view error) {
  if (error.starts_with("CHECKFAILED")) return Outcome::kCheckFailed;
  if (error.starts_with("TRYAGAIN")) return Outcome::kUnavailable;
  if (error.starts_with("UNKNOWN")) return Outcome::kUnknown;
  spdlog::warn("unexpected RESP error: {}", error);
  return Outcome::kInvalid;
}

Result MakeFailure(Outcome outcome) { return {.outcome = outcome, .failed_index = SIZE_MAX}; }

Command TranslateScript(const std::vector<Operation>& operations, const std::string& token) {
  const Operation& last = operations.back();
  const OperationView script{.value = last.value, .number = last.number};
  const bool is_read_only = static_cast<ScriptAccess>(last.flags) == ScriptAccess::kReadOnly;
  Command command = {is_read_only ? "EVAL_RO" : "EVAL", std::string(GetScriptSource(script)),
                     std::to_string(operations.size() - 1)};
  if (!token.empty()) command.insert(command.begin(), {"TXN.RUN", token});
  for (size_t index = 0; index + 1 < operations.size(); ++index) {
    command.push_back(operations[index].key);
  }
  for (const std::string_view argument : DecodeScriptArguments(script))
    command.emplace_back(argument);
  return command;
}

std::string EncodeScriptValue(const resp::Value& value) {
  using enum ScriptReplyType;
  static constexpr std::array kTypes = {kNull, kStatus, kError, kInteger, kString, kArray};
  std::string bytes = EncodeToString(ScriptReplyItem{
      kTypes.at(static_cast<size_t>(value.type)),
      value.type == Type::kArray ? std::ssize(value.elements) : value.integer, value.text});
  for (const resp::Value& element : value.elements) bytes += EncodeScriptValue(element);
  return bytes;
}

// RESP does not report the versions of a script's keys.
Result ConvertEvalReply(const resp::Value& reply, size_t operation_count) {
  if (reply.type != Type::kError) {
    Result result{Outcome::kCommitted, std::vector<OperationResult>(operation_count)};
    result.results.back().value = EncodeScriptValue(reply);
    return result;
  }
  if (!reply.text.starts_with("CHECKFAILED")) return MakeFailure(ConvertError(reply.text));
  return {.outcome = Outcome::kInvalid,
          .current = {.value = EncodeScriptValue(reply)},
          .error = ErrorCode::kScriptFailed};
}

}  // namespace

class RespExecutor::Link final : private Connection::Handler {
 public:
  explicit Link(RespExecutor& owner)
      : owner_(owner), timer_(owner.runtime_, [this] { Disconnect(); }) {}

  bool is_idle() const { return !done_; }

  void Execute(std::vector<Operation> operations, const CallOptions& options,
               ClientCore::ResultCallback done) {
    operations_ = std::move(operations);
    options_ = options;
    done_ = std::move(done);
    timer_.Start(kReplyTimeout);
    if (is_open_) return SendCall();
    connection_ = owner_.runtime_.Connect(owner_.address_);
    connection_->SetHandler(this);
    Send(owner_.password_.empty() ? Command{"PING"} : Command{"AUTH", owner_.password_});
  }

 private:
  // RESP writes do not return a version, so a GETV follows them.
  bool AddsVersionRead(const Operation& operation) const {
    return NeedsVersion(operation) && options_.token.empty();
  }

  void SendCall() {
    if (HasScript(operations_)) return Send(TranslateScript(operations_, options_.token));
    const OpCode first_code = operations_.front().code;
    is_multi_ = operations_.size() > 1 || IsWrite(first_code) || IsCheck(first_code);
    if (is_multi_) Send({"MULTI"});
    if (!options_.token.empty()) Send({"TXN.ID", options_.token});
    if (!options_.retry_conflicts) Send({"TXN.NORETRY"});
    for (const Operation& operation : operations_) {
      Send(TranslateOperation(operation));
      if (AddsVersionRead(operation)) Send({"GETV", operation.key});
    }
    if (is_multi_) Send({"EXEC"});
  }

  void Send(const Command& command) {
    resp::EncodeCommand(std::vector<std::string_view>(command.begin(), command.end()),
                        connection_->GetOutput());
    ++pending_reply_count_;
  }

  size_t OnData(std::string_view input) override {
    size_t consumed_bytes = 0;
    while (true) {
      // Release 0.2.1, which an upgrade test stops, may end its output with this.
      if (input.substr(consumed_bytes) == "=99EOF\r\n") return consumed_bytes;
      resp::Value reply;
      const absl::StatusOr<size_t> size = resp::ParseReply(input.substr(consumed_bytes), reply);
      PAIRKV_CHECK(size.ok(), "malformed reply from {}", owner_.address_);
      if (*size == 0) return consumed_bytes;
      PAIRKV_CHECK(pending_reply_count_ > 0, "unsolicited reply from {}", owner_.address_);
      consumed_bytes += *size;
      if (--pending_reply_count_ > 0) continue;
      if (std::exchange(is_open_, true)) {
        Finish(ConvertResult(reply));
      } else {
        SendCall();
      }
    }
  }

  void OnClosed(const absl::Status& /*reason*/) override { Disconnect(); }

  Result ConvertResult(const resp::Value& reply) const {
    if (HasScript(operations_)) return ConvertEvalReply(reply, operations_.size());
    if (reply.type == Type::kError) return MakeFailure(ConvertError(reply.text));
    if (!is_multi_) return {Outcome::kCommitted, {ConvertReply(operations_.front().code, reply)}};
    if (reply.type == Type::kNull) return MakeFailure(Outcome::kConflict);
    Result result{.outcome = Outcome::kCommitted};
    // TXN.ID and TXN.NORETRY have replies too.
    size_t index = (options_.token.empty() ? 0 : 1) + (options_.retry_conflicts ? 0 : 1);
    for (const Operation& operation : operations_) {
      result.results.push_back(ConvertReply(operation.code, reply.elements.at(index++)));
      if (AddsVersionRead(operation)) {
        result.results.back().version =
            ConvertReply(OpCode::kGet, reply.elements.at(index++)).version;
      }
    }
    return result;
  }

  void Disconnect() {
    connection_.reset();
    pending_reply_count_ = 0;
    // Another send of a token may have applied, even if this one never left.
    const bool may_apply = std::exchange(is_open_, false) || !options_.token.empty();
    if (!is_idle()) Finish(MakeFailure(may_apply ? Outcome::kUnknown : Outcome::kUnavailable));
  }

  void Finish(Result result) {
    timer_.Stop();
    std::exchange(done_, nullptr)(std::move(result));
  }

  RespExecutor& owner_;
  Timer timer_;
  std::unique_ptr<Connection> connection_;
  size_t pending_reply_count_ = 0;
  bool is_open_ = false;  // The server has answered on this connection.
  bool is_multi_ = false;
  CallOptions options_;
  std::vector<Operation> operations_;
  ClientCore::ResultCallback done_;
};

RespExecutor::RespExecutor(Runtime& runtime, std::string address, std::string password)
    : runtime_(runtime), address_(std::move(address)), password_(std::move(password)) {}

RespExecutor::~RespExecutor() = default;

size_t RespExecutor::CountPendingCalls() const {
  return static_cast<size_t>(std::count_if(links_.begin(), links_.end(),
                                           [](const Link& link) { return !link.is_idle(); }));
}

void RespExecutor::Execute(std::vector<Operation> operations, const CallOptions& options,
                           ClientCore::ResultCallback done) {
  const auto idle =
      std::find_if(links_.begin(), links_.end(), [](const Link& link) { return link.is_idle(); });
  Link& link = idle != links_.end() ? *idle : links_.emplace_back(*this);
  link.Execute(std::move(operations), options, std::move(done));
}

}  // namespace pairkv
