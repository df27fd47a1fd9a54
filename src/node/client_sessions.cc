#include "node/client_sessions.h"

#include <utility>

#include "protocol/credit.h"
#include "protocol/incarnation_tags.h"
#include "protocol/liveness_messages.h"
#include "transaction/bucket_evaluator.h"

namespace pairkv {
namespace {
constexpr size_t kMaxUnsentBytes = size_t{64} << 20U;
constexpr size_t kMaxDeadlineCount = 65'536;
constexpr uint64_t kMaxRemainingMs = uint64_t{1} << 32U;
constexpr Duration kShutdownPollInterval = std::chrono::milliseconds(1);

// Refusing any other request would waste the work of earlier ones, or keep their locks for longer.
bool StartsNewWork(const Request& request) {
  OperationList operations;
  return request.kind == RequestKind::kExecute &&
         request.mode != ExecuteMode::kRetriesFailedCheck &&
         request.mode != ExecuteMode::kFollowsConflict && Decode(request.body, operations) &&
         std::ranges::count(operations, OpCode::kCheckVersion, &OperationView::code) == 0;
}
}  // namespace

ClientSessions::Session::Session(ClientSessions& owner, uint64_t id,
                                 std::unique_ptr<Channel> channel)
    : owner_(owner), id_(id), channel_(std::move(channel)) {
  channel_->set_handler(*this);
}

bool ClientSessions::Session::IsBacklogged() {
  Connection& connection = channel_->connection();
  const size_t unsent_bytes = channel_->GetUnsentBytes();
  if (unsent_bytes <= kSmallMessageBytes) return false;
  // The replies to the requests that are running will follow.
  if (unsent_bytes <= kMaxUnsentBytes &&
      !owner_.context_.runtime.memory_pool().ExceedsShare(2 * unsent_bytes, 0)) {
    return false;
  }
  owner_.buffers_.RecordShortage();
  awaits_drain_ = true;
  connection.SetReadingPaused(true);
  connection.NotifyWhenDrained();
  return true;
}

void ClientSessions::Session::PrefetchChannel() const {
  // The fields for sending are at the start of a Channel, and throughout a connection.
  constexpr size_t kConnectionBytes = 7 * kCacheLineBytes;
  PrefetchBytes(channel_.get(), kCacheLineBytes);
  PrefetchBytes(connection_, kConnectionBytes);
}

void ClientSessions::Session::OnDrained(Channel& channel) {
  awaits_drain_ = false;
  channel.connection().SetReadingPaused(is_input_paused_);
}

void ClientSessions::Session::SetInputPaused(bool is_paused) {
  is_input_paused_ = is_paused;
  channel_->connection().SetReadingPaused(is_paused || awaits_drain_);
}

void ClientSessions::Session::ReportPartialInput() {
  has_partial_input_ = channel_->GetPartialInputBytes() > 0;
  owner_.buffers_.TrackSession(id_);
}

SessionBuffers::Usage ClientSessions::Session::GetUsage() {
  tracked_bytes_ = channel_->GetUnsentBytes();
  // The connection's buffer grows by doubling.
  return {.input_bytes = channel_->GetPartialInputBytes(),
          .output_bytes =
              channel_->GetHeldBackgroundBytes() + 2 * channel_->connection().GetUnsentBytes(),
          .sent_bytes = reply_bytes_ - tracked_bytes_};
}

bool ClientSessions::Session::OnMessage(Channel& channel, MessageType type,
                                        std::string_view payload) {
  if (has_partial_input_) [[unlikely]] {
    ReportPartialInput();
  }
  switch (type) {
    case MessageType::kRequest:
      return DecodeAndHandle<Request>(payload, [&](const Request& request) { OnRequest(request); });
    case MessageType::kRequestDeadline:
      return DecodeAndHandle<RequestDeadline>(
          payload, [&](const RequestDeadline& deadline) { return RecordDeadline(deadline); });
    case MessageType::kLoadReport:
      return DecodeAndHandle<LoadReport>(payload, [&](const LoadReport& report) {
        owner_.backlog_.AddReport(owner_.context_.runtime.GetTime(), report);
      });
    case MessageType::kMapRequest:
      // A ClusterProbe has generation 0. It announces no tags, and sends no Request.
      if (const absl::Status status = CheckAcceptsIncarnationTags(channel.remote());
          !status.ok() && channel.remote().generation != 0) {
        channel.SendRefusal(status);
        return true;
      }
      return !IsBacklogged() &&
             DecodeAndHandle<MapRequest>(payload, [&](const MapRequest& request) {
               // Credits and relative deltas came with the same release.
               owner_.map_publisher_.AddRequest(
                   id_, request,
                   channel.AcceptsCredits() ? DeltaFormat::kRelative : DeltaFormat::kAbsolute);
             });
    case MessageType::kUnreachableReport:
      return DecodeAndHandle<UnreachableReport>(payload, [&](const UnreachableReport& report) {
        owner_.handler_.OnUnreachableReport(report.bucket, id_);
      });
    case MessageType::kStatusRequest:
      if (channel.role() < Role::kAdmin || IsBacklogged()) return false;
      channel.Send(owner_.handler_.GetStatus());
      return true;
    case MessageType::kKeyStatisticsRequest:
      if (channel.role() < Role::kAdmin || IsBacklogged()) return false;
      channel.Send(owner_.handler_.CollectKeyStatistics());
      return true;
    default:
      return false;
  }
}

void ClientSessions::Session::OnClose(Channel& /*channel*/, const absl::Status& /*reason*/) {
  owner_.SendQueuedReplies();
  owner_.Close(id_);
}

bool ClientSessions::Session::RecordDeadline(const RequestDeadline& deadline) {
  const uint64_t now_ms = owner_.context_.GetNodeTimeMs();
  const uint64_t remaining_ms =
      std::clamp(deadline.node_time_ms, now_ms, now_ms + kMaxRemainingMs) - now_ms;
  deadlines_[deadline.request_id] =
      owner_.context_.runtime.GetTime() + std::chrono::milliseconds(remaining_ms);
  return deadlines_.size() <= kMaxDeadlineCount;
}

void ClientSessions::Session::OnRequest(const Request& request) {
  Caller caller{id_, channel_->remote().client_id, request.id, owner_.context_.runtime.GetTime()};
  if (!deadlines_.empty()) [[unlikely]] {
    if (const auto deadline = deadlines_.extract(request.id)) caller.deadline = deadline.mapped();
  }
  if (request.kind != RequestKind::kFinish) ++open_request_count_;
  const bool continues_request =
      request.kind == RequestKind::kFinish || request.kind == RequestKind::kResolve;
  const bool needs_admin = request.kind == RequestKind::kVerify ||
                           request.kind == RequestKind::kRestore ||
                           request.kind == RequestKind::kStandby;
  if (needs_admin && channel_->role() < Role::kAdmin) {
    owner_.Respond(caller, {ReplyCode::kInvalid, ErrorCode::kPermissionDenied}, {}, {});
  } else if (owner_.is_stopping_ && !continues_request) {
    // The client then watches for the next route, whereas it would back off from an overload.
    owner_.Respond(caller, {ReplyCode::kWrongRoute}, {}, {});
  } else if (!AdmitByQueueDelay(request) || IsBacklogged()) {
    owner_.Respond(caller, {ReplyCode::kOverloaded}, {}, {});
  } else {
    owner_.handler_.OnRequest(caller, request);
  }
}

bool ClientSessions::Session::AdmitByQueueDelay(const Request& request) {
  if (request.kind == RequestKind::kFinish) return true;
  Runtime& runtime = owner_.context_.runtime;
  const Duration queue_delay = runtime.GetInputDelay();
  owner_.context_.copy_pacer.RecordRequest(runtime.GetTime(), queue_delay);
  owner_.admission_.RecordRequest(runtime.GetTime(), queue_delay, load_);
  if (owner_.admission_.rate() == 0) [[likely]] {
    return true;
  }
  ++owner_.overload_request_count_;
  // A client without credits could not tell when to retry, and limits itself.
  if (!owner_.admission_.ShouldRefuse(queue_delay) || !channel_->AcceptsCredits() ||
      !StartsNewWork(request)) {
    return true;
  }
  ++owner_.refused_request_count_;
  return false;
}

void ClientSessions::Session::UpdateCredit() {
  const AdmissionController& admission = owner_.admission_;
  if (std::exchange(credit_revision_, admission.revision()) != admission.revision() &&
      channel_->AcceptsCredits()) [[unlikely]] {
    channel_->Send(
        Credit{admission.rate(), owner_.backlog_.GetState(owner_.context_.runtime.GetTime())});
  }
}

void ClientSessions::Session::SendReply(const Reply& reply) {
  UpdateCredit();
  --open_request_count_;
  reply_bytes_ -= channel_->GetUnsentBytes();
  channel_->Send(reply, FrameOrder::kBackgroundIfLarge);
  const size_t unsent_bytes = channel_->GetUnsentBytes();
  reply_bytes_ += unsent_bytes;
  if (unsent_bytes >= tracked_bytes_ + kSmallMessageBytes) owner_.buffers_.TrackSession(id_);
  if (reply.code != ReplyCode::kCheckFailed) return;
  // The other callers of a hot key wait until this caller's retry has arrived.
  channel_->connection().SkipPacketSpacing();
}

ClientSessions::ClientSessions(NodeContext& context, Handler& handler)
    : context_(context),
      handler_(handler),
      map_publisher_(context, [this](uint64_t session_id, const MapReply& reply) {
        sessions_.at(session_id)->channel().Send(reply);
      }) {}

void ClientSessions::Adopt(std::unique_ptr<Channel> channel) {
  const Hello& hello = channel->remote();
  const uint64_t session_id = next_session_id_++;
  if (hello.client_id != 0) {
    if (const auto previous = session_by_client_.find(hello.client_id);
        previous != session_by_client_.end()) {
      const uint64_t generation = sessions_.at(previous->second)->channel().remote().generation;
      if (generation >= hello.generation) {
        channel->SendRefusal(absl::AbortedError(
            fmt::format("the client has a channel of generation {}, which is not older than {}",
                        generation, hello.generation)));
        return;
      }
      context_.CountEvent("client_channels_fenced");
      Close(previous->second);
    }
    session_by_client_[hello.client_id] = session_id;
  }
  sessions_[session_id] = std::make_unique<Session>(*this, session_id, std::move(channel));
}

void ClientSessions::Respond(const Caller& caller, const Verdict& verdict, std::string_view body,
                             const ReadPoint& read_point) {
  const bool is_large = body.size() > kSmallMessageBytes;
  if (is_large) [[unlikely]] {
    if (!IsConnected(caller)) return;
    // Only a page of keys that all have the same hash can be this large.
    if (body.size() > kMaxFrameBytes / 2) {
      return Respond(caller, {ReplyCode::kInvalid, ErrorCode::kResultTooLarge}, {}, {});
    }
    SendQueuedReplies();
    buffers_.MakeRoomForReply(caller.session_id, body.size());
  }
  request_durations_.RecordDuration(context_.runtime.GetTime() - caller.arrival_time);
  const Reply reply{caller.request_id,
                    verdict.code,
                    verdict.error,
                    verdict.failed_index,
                    read_point.settled_distance,
                    read_point.read_stamp,
                    context_.map.version(),
                    context_.GetNodeTimeMs(),
                    body};
  if (is_large) return sessions_.at(caller.session_id)->SendReply(reply);
  sessions_.prefetch(caller.session_id);
  replies_.AddReply(caller.session_id, reply);
  replies_.is_full() ? SendQueuedReplies() : reply_timer_.Defer();
}

// Each loop reads what the previous one has requested.
void ClientSessions::SendQueuedReplies() {
  absl::InlinedVector<std::pair<Session*, const Reply*>, ReplyQueue::kMaxItemCount> sends;
  for (const auto& [session_id, reply] : replies_.ListReplies()) {
    if (const auto session = sessions_.find(session_id); session != sessions_.end()) {
      PrefetchObject(session->second.get());
      sends.emplace_back(session->second.get(), &reply);
    }
  }
  for (const auto& [session, reply] : sends) session->PrefetchChannel();
  for (const auto& [session, reply] : sends) session->SendReply(*reply);
  replies_.Clear();
}

// A client sends all prepares of an attempt at once on open channels, so no later session has one.
void ClientSessions::Fence(const AttemptId& attempt) {
  const auto iterator = session_by_client_.find(attempt.client_id);
  if (iterator != session_by_client_.end()) sessions_.at(iterator->second)->Fence(attempt.sequence);
}

bool ClientSessions::MayPrepare(const Caller& caller, const AttemptId& attempt) const {
  const auto iterator = sessions_.find(caller.session_id);
  return iterator != sessions_.end() && attempt.sequence > iterator->second->fenced_sequence();
}

void ClientSessions::BeginShutdown(Callback on_idle) {
  is_stopping_ = true;
  on_idle_ = std::move(on_idle);
  shutdown_timer_.Defer();
}

std::vector<AdmissionController::ClientLoad> ClientSessions::ListClientLoads() const {
  std::vector<AdmissionController::ClientLoad> loads;
  loads.reserve(sessions_.size());
  for (const auto& [session_id, session] : sessions_) loads.push_back(session->load());
  return loads;
}

void ClientSessions::BroadcastCredit() {
  // The order of the table differs between runs of the simulator.
  std::vector<uint64_t> session_ids;
  for (const auto& [session_id, session] : sessions_) {
    if (admission_.IsActive(session->load())) session_ids.push_back(session_id);
  }
  std::ranges::sort(session_ids);
  for (const uint64_t session_id : session_ids) sessions_.at(session_id)->UpdateCredit();
}

void ClientSessions::ContinueShutdown() {
  const auto is_busy = [](const auto& entry) { return entry.second->has_open_requests(); };
  if (std::ranges::any_of(sessions_, is_busy)) return shutdown_timer_.Start(kShutdownPollInterval);
  std::exchange(on_idle_, nullptr)();
}

void ClientSessions::Close(uint64_t session_id) {
  buffers_.RemoveSession(session_id);
  const auto session = sessions_.extract(session_id);
  session_by_client_.erase(session.mapped()->channel().remote().client_id);
  map_publisher_.CancelRequest(session_id);
}

}  // namespace pairkv
