#include "resp/resp_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "resp/client_list.h"
#include "resp/interpreter.h"
#include "resp/session_balancer.h"

namespace pairkv {
namespace {

constexpr Duration kBufferCheckInterval = std::chrono::milliseconds(10);
constexpr Duration kShortageCheckInterval = std::chrono::milliseconds(50);

class RespServerImpl final : public RespServer,
                             private resp::Session::Owner,
                             private resp::ServerGroup::Member {
 public:
  RespServerImpl(Runtime& runtime, ClientCore& client, RespOptions options,
                 RespMembership membership)
      : group_(std::move(membership.group)),
        state_{.runtime = runtime,
               .client = client,
               .options = std::move(options),
               .group = *group_,
               .start_time = runtime.GetTime()},
        cleanup_timer_(runtime, [this] { CloseSessions(); }) {
    state_.member_index = group_->AddMember(*this, std::move(membership.post));
    state_.is_stopping = group_->is_stopping();
    if (group_->max_member_count() == 1) return;
    balancer_.emplace(state_, sessions_);
    group_timer_.Start(resp::SessionBalancer::kInterval / 4);
  }
  ~RespServerImpl() override {
    group_->RemoveMember(state_.member_index);
    sessions_.clear();
  }

  absl::Status Listen() {
    if (state_.member_index > 0) return absl::OkStatus();
    std::vector<std::string> addresses = {state_.options.listen_address};
    if (!state_.options.socket_path.empty())
      addresses.push_back("unix:" + state_.options.socket_path);
    for (const std::string& address : addresses) {
      absl::StatusOr<std::unique_ptr<Listener>> listener = state_.runtime.Listen(
          address,
          [this](std::unique_ptr<Connection> connection) { Accept(std::move(connection)); });
      if (!listener.ok()) return listener.status();
      listeners_.push_back(*std::move(listener));
    }
    return absl::OkStatus();
  }

  void BeginShutdown(Callback on_stopped) override {
    listeners_.clear();
    on_stopped_ = std::move(on_stopped);
    group_->BeginShutdown(state_.member_index);
    StopSessions();
    cleanup_timer_.Defer();
  }

  size_t GetConnectionCount() const override { return group_->GetConnectionCount(); }

 private:
  void Accept(std::unique_ptr<Connection> connection) {
    if (GetConnectionCount() >= state_.options.max_connection_count ||
        connection->IsNearDescriptorLimit()) {
      state_.runtime.counters().Increment("resp_rejected_connections");
      connection->GetOutput().Append("-ERR max number of clients reached\r\n");
      return;
    }
    AddSession({CreateSessionState(state_, ++last_session_id_), group_->IssueConnectionTicket()},
               std::move(connection));
  }

  void AddSession(resp::MovedSession origin, std::unique_ptr<Connection> connection) {
    const uint64_t id = origin.state.id;
    resp::Session::Owner& owner = *this;
    sessions_[id] =
        std::make_unique<resp::Session>(state_, owner, std::move(origin), std::move(connection));
  }

  void AdoptSession(resp::MovedSession& session) override {
    std::unique_ptr<Connection> connection = state_.runtime.Attach(*session.connection);
    AddSession(std::move(session), std::move(connection));
  }

  std::string DescribeSessions() const override { return DescribeLocalSessions(state_); }

  void StopSessions() override {
    state_.is_stopping = true;
    for (const auto& [id, session] : sessions_) session->BeginShutdown();
  }

  // Exchanges with the other members what no event reports.
  void SynchronizeWithGroup() {
    group_timer_.Start(resp::SessionBalancer::kInterval);
    group_->command_count() += std::exchange(state_.command_count, 0);
    state_.buffers.ChangeBytes(0, 0);
    CloseSessions();
    balancer_->BalanceSessions();
  }

  void OnBufferedBytesChanged(size_t old_byte_count, size_t new_byte_count) override {
    state_.buffers.ChangeBytes(old_byte_count, new_byte_count);
    if (state_.buffers.has_shortage()) shortage_timer_.Start(kShortageCheckInterval);
    if (new_byte_count > old_byte_count && state_.buffers.IsOverLimit()) cleanup_timer_.Defer();
  }

  void OnSessionEnded(uint64_t id) override {
    ended_session_ids_.push_back(id);
    cleanup_timer_.Defer();
  }

  void CloseSessions() {
    for (const uint64_t id : std::exchange(ended_session_ids_, {})) sessions_.erase(id);
    if (state_.buffers.IsOverLimit()) EnforceBufferLimit();
    if (on_stopped_ && GetConnectionCount() == 0) std::exchange(on_stopped_, nullptr)();
  }

  // Returns the bytes and IDs of the sessions above their share, the largest first.
  std::vector<std::pair<size_t, uint64_t>> ListLargeSessions() {
    // Sessions do not report output that has been sent since, so the total may be too high.
    std::vector<std::pair<size_t, uint64_t>> sizes;
    for (const auto& [id, session] : sessions_) {
      const size_t byte_count = session->UpdateBufferedBytes();
      if (byte_count > state_.GetBufferShare()) sizes.emplace_back(byte_count, id);
    }
    std::ranges::sort(sizes, std::greater());
    return sizes;
  }

  void CloseLargeSession(uint64_t id, size_t byte_count) {
    spdlog::warn("closing RESP connection {} with {} buffered bytes: all reach the limit of {}", id,
                 byte_count, state_.buffers.limit_bytes());
    state_.runtime.counters().Increment("resp_buffer_limit_closes");
    sessions_.erase(id);
  }

  // Makes space for the replies that wait for it.
  void HandleShortage() {
    const size_t reply_bytes = state_.buffers.TakeShortageBytes();
    CloseSlowReaders(reply_bytes);
    if (state_.buffers.CanStartWrite(reply_bytes)) return;
    group_->PostToOthers(state_.member_index,
                         [reply_bytes](Member& member) { member.CloseSlowReaders(reply_bytes); });
  }

  void CloseSlowReaders(size_t reply_bytes) override {
    for (const auto& [byte_count, id] : ListLargeSessions()) {
      if (state_.buffers.CanStartWrite(reply_bytes)) return;
      if (const resp::Session& session = *sessions_.at(id);
          session.is_repeatable() &&
          session.GetOutputHoldTime() > state_.options.reply_timeout / 2) {
        CloseLargeSession(id, byte_count);
      }
    }
  }

  void EnforceBufferLimit() {
    for (const auto& [byte_count, id] : ListLargeSessions()) {
      if (!state_.buffers.IsOverLimit()) return;
      if (resp::Session& session = *sessions_.at(id);
          !session.is_repeatable() || session.has_running_call()) {
        session.RefuseInput();
      } else {
        CloseLargeSession(id, byte_count);
      }
    }
    // Unread replies keep the total above the limit, and each check visits all sessions.
    if (state_.buffers.IsOverLimit()) {
      cleanup_timer_.Stop();
      cleanup_timer_.Start(kBufferCheckInterval);
    }
  }

  const std::shared_ptr<resp::ServerGroup> group_;
  resp::ServerState state_;
  Timer cleanup_timer_;
  Timer shortage_timer_{state_.runtime, [this] { HandleShortage(); }};
  Timer group_timer_{state_.runtime, [this] { SynchronizeWithGroup(); }};
  Callback on_stopped_;
  uint64_t last_session_id_ = 0;
  std::vector<uint64_t> ended_session_ids_;
  resp::Sessions sessions_;
  std::optional<resp::SessionBalancer> balancer_;  // Unless the group has only this member.
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::shared_ptr<void> credentials_listener_ = state_.options.credentials.AddListener([this] {
    for (const auto& [id, session] : sessions_) session->RecheckPassword();
  });
};

}  // namespace

absl::StatusOr<std::unique_ptr<RespServer>> RespServer::Start(Runtime& runtime, ClientCore& client,
                                                              RespOptions options,
                                                              RespMembership membership) {
  auto server =
      std::make_unique<RespServerImpl>(runtime, client, std::move(options), std::move(membership));
  if (absl::Status status = server->Listen(); !status.ok()) return status;
  return server;
}

}  // namespace pairkv
