#include <fmt/core.h>

#include <map>
#include <utility>

#include "agent/messages.h"
#include "controller/admin.h"
#include "controller/status_report.h"

namespace pairkv {
namespace {

using control::AdminRequest;
using ReplyCallback = absl::AnyInvocable<void(absl::Status, const control::StatusReport&)>;

constexpr Duration kAdminRetryDelay = std::chrono::milliseconds(100);

// Sends one request to one controller until it gets an answer other than kUnavailable.
class Attempt final : private Channel::Handler {
 public:
  // `done` may destroy the attempt.
  Attempt(Runtime& runtime, std::string address, std::string password, AdminRequest request,
          ReplyCallback done)
      : runtime_(runtime),
        address_(std::move(address)),
        password_(std::move(password)),
        request_(std::move(request)),
        done_(std::move(done)),
        retry_timer_(runtime, [this] { Connect(); }) {
    Connect();
  }

  std::string DescribeFailure() const { return fmt::format("; {}: {}", address_, last_failure_); }

 private:
  void Connect() {
    Channel::Handler& handler = *this;
    channel_ = std::make_unique<Channel>(runtime_, address_, Hello{.password = password_}, handler);
    control::ToController message;
    *message.mutable_admin_request() = request_;
    SendControl(*channel_, std::move(message));
  }

  bool OnMessage(Channel& /*channel*/, MessageType type, std::string_view payload) override {
    control::FromController reply;
    if (type != MessageType::kControl || !DecodeControl(payload, reply) ||
        !reply.has_admin_result()) {
      return false;
    }
    const absl::Status result = DecodeResult(reply.admin_result());
    HandleResult(result, !absl::IsUnavailable(result), reply.status());
    return true;
  }

  void OnClose(Channel& /*channel*/, const absl::Status& reason) override {
    HandleResult(reason, absl::IsPermissionDenied(reason), {});
  }

  void HandleResult(absl::Status result, bool is_final, const control::StatusReport& report) {
    channel_.reset();
    if (is_final) {
      std::exchange(done_, nullptr)(std::move(result), report);
      return;
    }
    last_failure_ = std::string(result.message());
    retry_timer_.Start(kAdminRetryDelay);
  }

  Runtime& runtime_;
  std::string address_;
  std::string password_;
  AdminRequest request_;
  ReplyCallback done_;
  std::string last_failure_ = "no reply";
  std::unique_ptr<Channel> channel_;
  Timer retry_timer_;
};

// Asks all controllers in parallel, so that a paused one costs no time.
class AdminClientImpl final : public AdminClient {
 public:
  AdminClientImpl(Runtime& runtime, AdminOptions options)
      : runtime_(runtime), options_(std::move(options)) {}
  ~AdminClientImpl() override {
    for (const auto& entry : calls_) runtime_.Cancel(entry.second.timeout_timer);
  }

  void GetStatus(ClusterStatusCallback done) override {
    StartCall({}, [done = std::move(done)](absl::Status result, const auto& report) mutable {
      if (result.ok()) {
        done(DecodeStatus(report));
      } else {
        done(std::move(result));
      }
    });
  }
  void DrainNode(NodeId node, CommandCallback done) override {
    StartCommand(AdminRequest::DRAIN_NODE, node, std::move(done));
  }
  void UndrainNode(NodeId node, CommandCallback done) override {
    StartCommand(AdminRequest::UNDRAIN_NODE, node, std::move(done));
  }
  void DrainNodeUntilRestart(NodeId node, CommandCallback done) override {
    StartCommand(AdminRequest::DRAIN_NODE, node, std::move(done), /*is_until_restart=*/true);
  }
  void CancelDrainUntilRestart(NodeId node, CommandCallback done) override {
    StartCommand(AdminRequest::UNDRAIN_NODE, node, std::move(done), /*is_until_restart=*/true);
  }
  void RemoveNode(NodeId node, CommandCallback done) override {
    StartCommand(AdminRequest::REMOVE_NODE, node, std::move(done));
  }
  void CheckSafeToStop(NodeId node, CommandCallback done) override {
    StartCommand(AdminRequest::CHECK_SAFE_TO_STOP, node, std::move(done));
  }
  void CheckHostSafeToStop(NodeId node, CommandCallback done) override {
    StartCommand(AdminRequest::CHECK_HOST_SAFE_TO_STOP, node, std::move(done));
  }
  void ForceRecoverBucket(BucketId bucket, CommandCallback done) override {
    StartCommand(AdminRequest::FORCE_RECOVER_BUCKET, bucket, std::move(done));
  }
  void Confirm(Confirmation kind, CommandCallback done) override {
    StartCommand(AdminRequest::CONFIRM, static_cast<uint32_t>(kind), std::move(done));
  }

 private:
  struct Call {
    ReplyCallback done;
    Runtime::TimerId timeout_timer = 0;
    std::vector<std::unique_ptr<Attempt>> attempts;
  };

  void StartCommand(AdminRequest::Kind kind, uint32_t subject, CommandCallback done,
                    bool is_until_restart = false) {
    AdminRequest request;
    request.set_kind(kind);
    request.set_subject(subject);
    request.set_is_until_restart(is_until_restart);
    StartCall(request, [done = std::move(done)](absl::Status result, const auto&) mutable {
      done(std::move(result));
    });
  }

  void StartCall(const AdminRequest& request, ReplyCallback done) {
    const uint64_t id = ++last_call_id_;
    Call& call = calls_[id];
    call.done = std::move(done);
    call.timeout_timer = runtime_.Schedule(options_.timeout, [this, id] {
      std::string message =
          fmt::format("no active controller within {} ms", ToMilliseconds(options_.timeout));
      for (const auto& attempt : calls_.at(id).attempts) message += attempt->DescribeFailure();
      FinishCall(id, absl::UnavailableError(message), {});
    });
    for (const std::string& address : options_.controller_addresses) {
      call.attempts.push_back(std::make_unique<Attempt>(
          runtime_, address, options_.password, request,
          [this, id](absl::Status result, const control::StatusReport& report) {
            FinishCall(id, std::move(result), report);
          }));
    }
  }

  void FinishCall(uint64_t id, absl::Status result, const control::StatusReport& report) {
    Call call = std::move(calls_.extract(id).mapped());
    runtime_.Cancel(call.timeout_timer);
    call.attempts.clear();
    call.done(std::move(result), report);
  }

  Runtime& runtime_;
  AdminOptions options_;
  uint64_t last_call_id_ = 0;
  std::map<uint64_t, Call> calls_;
};

}  // namespace

std::unique_ptr<AdminClient> AdminClient::Create(Runtime& runtime, AdminOptions options) {
  return std::make_unique<AdminClientImpl>(runtime, std::move(options));
}

}  // namespace pairkv
