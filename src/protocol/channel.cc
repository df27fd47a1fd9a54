#include "protocol/channel.h"

#include <bit>
#include <cstring>
#include <utility>

#include "common/check.h"
#include "policy/transport_tuning.h"
#include "protocol/background_receiver.h"
#include "protocol/background_sender.h"

namespace pairkv {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr size_t kMaxHandshakeFrameBytes = 4096;
constexpr size_t kMaxPreviewFrameCount = 64;
// About the size of a client's session at a node, and of its link to one.
constexpr size_t kHandlerPrefetchBytes = 192;
constexpr Duration kHandshakeTimeout = std::chrono::seconds(5);
constexpr Duration kDeadPeerTimeout = std::chrono::seconds(3);
// A dialer upgrades after receiving this many frames, so an unused channel costs no further packet.
// Requests over TCP would saturate the nodes while many clients start.
constexpr uint8_t kUpgradeFrameCount = 1;

enum Feature : uint64_t {
  kDatagramFeature = 1,
  kBackgroundFeature = 4,  // MessageType::kFragment.
  // Every acceptor sets these three bits, which a dialer of release 0.2.1 tests.
  kBaseFeatures = 2 | 16 | 64,
  kCreditFeature = 1024,  // Credit. Only a dialer sets it.
};

// The dialer's answer to a HelloReply with kBackgroundFeature.
struct DialerFeatures {
  static constexpr MessageType kType = MessageType::kDialerFeatures;
  uint64_t features = 0;
  PAIRKV_FIELDS(features)
};

// The acceptor's first frame. It has the layout of a Hello.
struct HelloReply {
  static constexpr MessageType kType = MessageType::kHello;
  uint32_t wire_version = kWireVersion;
  ChannelKind unused_kind{};
  ClusterId cluster_id = 0;
  std::string_view unused_password;
  NodeId unused_target_node = kNoNode;
  NodeId node = kNoNode;
  uint64_t incarnation = 0;  // With its tag; see incarnation_tags.h.
  uint64_t features = 0;     // A set of Feature bits.
  uint64_t node_time_ms = 0;
  PAIRKV_FIELDS(wire_version, unused_kind, cluster_id, unused_password, unused_target_node, node,
                incarnation, features, node_time_ms)
};

// The sender's last frame before Connection::UpgradeOutput. The acceptor answers with its own.
struct DatagramUpgrade {
  static constexpr MessageType kType = MessageType::kDatagramUpgrade;
  uint64_t token = 0;
  PAIRKV_FIELDS(token)
};

struct Refusal {
  static constexpr MessageType kType = MessageType::kRefusal;
  uint8_t status_code = 0;
  std::string message;
  PAIRKV_FIELDS(status_code, message)
};

absl::Status DecodeRefusal(std::string_view payload) {
  Refusal refusal;
  if (!Decode(payload, refusal) || refusal.status_code == 0) {
    return absl::InvalidArgumentError("malformed refusal frame");
  }
  return {static_cast<absl::StatusCode>(refusal.status_code), refusal.message};
}

bool IsFromClient(const Hello& hello) {
  return hello.kind == ChannelKind::kClient || hello.kind == ChannelKind::kRelay;
}

Role GetRequiredRole(const Hello& hello) {
  if (IsFromClient(hello)) return Role::kApplication;
  return hello.kind == ChannelKind::kSnapshot ? Role::kAdmin : Role::kCluster;
}

}  // namespace

size_t BeginFrame(ByteBuffer& output, MessageType type) {
  const size_t frame_offset = output.size();
  output.Reserve(kFrameHeaderBytes)[kFrameHeaderBytes - 1] = static_cast<char>(type);
  output.Commit(kFrameHeaderBytes);
  return frame_offset;
}

void EndFrame(ByteBuffer& output, size_t frame_offset) {
  const size_t payload_bytes = output.size() - frame_offset - kFrameHeaderBytes;
  PAIRKV_CHECK(payload_bytes <= kMaxFrameBytes, "payload_bytes={}", payload_bytes);
  const auto size_field = static_cast<uint32_t>(payload_bytes);
  std::memcpy(output.data() + frame_offset, &size_field, sizeof(size_field));
}

void AppendPayloadFrame(ByteBuffer& output, MessageType type, std::string_view payload) {
  const size_t frame_offset = BeginFrame(output, type);
  output.Append(payload);
  EndFrame(output, frame_offset);
}

FrameHeader ReadFrameHeader(std::string_view input) {
  FrameHeader header{0, static_cast<MessageType>(input[kFrameHeaderBytes - 1])};
  std::memcpy(&header.payload_bytes, input.data(), sizeof(header.payload_bytes));
  return header;
}

size_t FramePreviewer::AddFrames(std::string_view input) {
  size_t offset = 0;
  for (size_t count = 0;
       count < kMaxPreviewFrameCount && input.size() - offset >= kFrameHeaderBytes; ++count) {
    const FrameHeader header = ReadFrameHeader(input.substr(offset));
    if (input.size() - offset - kFrameHeaderBytes < header.payload_bytes) break;
    AddFrame(header.type, input.substr(offset + kFrameHeaderBytes, header.payload_bytes));
    offset += kFrameHeaderBytes + header.payload_bytes;
    if (header.type == DatagramUpgrade::kType || IsFull()) break;
  }
  return offset;
}

Channel::Channel(Runtime& runtime, const std::string& address, Hello local, Handler& handler)
    : Channel(runtime, runtime.Connect(address), std::move(local), nullptr, handler) {
  Send(local_);
}

Channel::Channel(Runtime& runtime, std::unique_ptr<Connection> connection, Hello local,
                 const Credentials& credentials, Handler& handler)
    : Channel(runtime, std::move(connection), std::move(local), &credentials, handler) {}

Channel::Channel(Runtime& runtime, std::unique_ptr<Connection> connection, Hello local,
                 const Credentials* credentials, Handler& handler)
    : runtime_(runtime),
      connection_(std::move(connection)),
      max_small_frame_bytes_(runtime.GetTransportTuning().max_small_frame_bytes),
      handler_(&handler),
      credentials_(credentials),
      local_(std::move(local)) {
  connection_->SetHandler(this);
  connection_->SetDeadPeerTimeout(kDeadPeerTimeout);
  close_timer_ = runtime_.Schedule(kHandshakeTimeout, [this] {
    OnClosed(absl::DeadlineExceededError("no Hello frame within the handshake timeout"));
  });
}

Channel::~Channel() {
  runtime_.Cancel(close_timer_);
  if (destroyed_flag_ != nullptr) *destroyed_flag_ = true;
}

bool Channel::AcceptsCredits() const { return (remote_features_ & kCreditFeature) != 0; }

void Channel::SendPayload(MessageType type, std::string_view payload) {
  AppendPayloadFrame(connection_->GetOutput(), type, payload);
}

size_t Channel::GetUnsentBytes() const {
  return connection_->GetUnsentBytes() +
         (background_sender_ != nullptr ? background_sender_->queued_bytes() : 0);
}

size_t Channel::GetHeldBackgroundBytes() const {
  return background_sender_ != nullptr ? background_sender_->GetHeldBytes() : 0;
}

size_t Channel::GetPartialInputBytes() const {
  return partial_frame_bytes_ +
         (background_receiver_ != nullptr ? background_receiver_->partial_bytes() : 0);
}

BackgroundSender* Channel::GetBackgroundSender() {
  if (background_sender_ == nullptr && (remote_features_ & kBackgroundFeature) != 0) {
    background_sender_ = std::make_unique<BackgroundSender>(runtime_, *connection_);
  }
  return background_sender_.get();
}

void Channel::RerouteLastFrame(size_t frame_offset, FrameOrder order) {
  BackgroundSender* sender = GetBackgroundSender();
  if (sender == nullptr || order == FrameOrder::kForeground ||
      (order == FrameOrder::kAfterBackground && sender->queued_bytes() == 0)) {
    return;
  }
  ByteBuffer frame = connection_->GetOutput().SplitOff(frame_offset);
  sender->QueueFrame(std::move(frame));
}

void Channel::SendRefusal(const absl::Status& reason) {
  Send(Refusal{static_cast<uint8_t>(reason.code()), std::string(reason.message())});
}

void Channel::CloseLater(absl::Status reason) {
  if (std::exchange(is_closing_, true)) return;
  runtime_.Cancel(close_timer_);
  close_timer_ =
      runtime_.Schedule(Duration::zero(), [this, reason = std::move(reason)] { OnClosed(reason); });
}

size_t Channel::OnData(std::string_view input) {
  if (is_closed_ || is_closing_) return input.size();
  bool destroyed = false;
  destroyed_flag_ = &destroyed;
  size_t offset = 0;
  size_t previewed_bytes = std::exchange(previewed_bytes_, 0);
  partial_frame_bytes_ = 0;
  constexpr size_t kMinSlowFrameBytes = size_t{64} << 10U;
  // A short request can cause much work. Other frames cause work in proportion to their size.
  const bool may_yield = credentials_ != nullptr && IsFromClient(remote_);
  absl::Status status;
  MessageType type{};
  while (status.ok() && !is_closing_ && input.size() - offset >= kFrameHeaderBytes) {
    const FrameHeader header = ReadFrameHeader(input.substr(offset));
    const size_t payload_bytes = header.payload_bytes;
    type = header.type;
    const size_t limit = is_open_ ? kMaxFrameBytes : kMaxHandshakeFrameBytes;
    if (payload_bytes > limit) {
      status = absl::InvalidArgumentError(
          fmt::format("frame size {} exceeds the limit of {} bytes; this port speaks the pairkv "
                      "native protocol",
                      payload_bytes, limit));
      break;
    }
    if (input.size() - offset - kFrameHeaderBytes < payload_bytes) {
      if (is_open_ && payload_bytes > kMinSlowFrameBytes) {
        partial_frame_bytes_ = input.size() - offset;
        handler_->OnFragment(*this);
      }
      break;
    }
    if (may_yield && offset > 0 && runtime_.ShouldYield()) {
      connection_->YieldInput();
      break;
    }
    if (previewer_ != nullptr && offset >= previewed_bytes) {
      previewed_bytes = offset + previewer_->AddFrames(input.substr(offset));
      previewer_->Finish();
    }
    const std::string_view payload = input.substr(offset + kFrameHeaderBytes, payload_bytes);
    offset += kFrameHeaderBytes + payload_bytes;
    if (type == DatagramUpgrade::kType && is_upgrade_expected_) [[unlikely]] {
      status = AcceptUpgrade(payload, input.substr(std::exchange(offset, input.size())));
    } else {
      status = HandleFrame(type, payload);
      if (destroyed) return 0;
    }
  }
  destroyed_flag_ = nullptr;
  if (status.ok()) return offset;
  if (type != MessageType::kRefusal) SendRefusal(status);
  OnClosed(status);
  return input.size();
}

InputPreviewer* Channel::PreviewData(std::string_view input) {
  if (previewer_ == nullptr || !is_open_) return nullptr;
  previewed_bytes_ = previewer_->AddFrames(input);
  return previewer_;
}

void Channel::OnClosed(const absl::Status& reason) {
  if (std::exchange(is_closed_, true)) return;
  is_open_ = false;
  handler_->OnClose(*this, reason);
}

absl::Status Channel::HandleFragment(std::string_view payload) {
  if (background_receiver_ == nullptr) {
    background_receiver_ = std::make_unique<BackgroundReceiver>(
        /*reserves_frames=*/credentials_ == nullptr || !IsFromClient(remote_));
  }
  const absl::StatusOr<ByteBuffer> frame = background_receiver_->AddFragment(payload);
  if (!frame.ok()) return frame.status();
  if (frame->empty()) {
    handler_->OnFragment(*this);
    return absl::OkStatus();
  }
  return DeliverMessage(ReadFrameHeader(frame->view()).type,
                        frame->view().substr(kFrameHeaderBytes));
}

absl::Status Channel::DeliverMessage(MessageType type, std::string_view payload) {
  if (handler_->OnMessage(*this, type, payload)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("malformed or unexpected message of type {}", static_cast<int>(type)));
}

absl::Status Channel::HandleFrame(MessageType type, std::string_view payload) {
  if (type == MessageType::kRefusal) return DecodeRefusal(payload);
  if (is_open_) {
    if (frames_until_upgrade_ > 0 && --frames_until_upgrade_ == 0) SendUpgrade();
    if (type == MessageType::kFragment) return HandleFragment(payload);
    if (type == MessageType::kPasswordRequest || type == MessageType::kPasswordReply) [[unlikely]] {
      return HandlePasswordFrame(type, payload);
    }
    if (DialerFeatures dialer; type == DialerFeatures::kType && Decode(payload, dialer)) {
      remote_features_ = dialer.features;
      return absl::OkStatus();
    }
    return DeliverMessage(type, payload);
  }
  if (type != MessageType::kHello) {
    return absl::InvalidArgumentError("the first frame must be a Hello");
  }
  if (absl::Status status = AcceptHello(payload); !status.ok()) return status;
  runtime_.Cancel(close_timer_);
  is_open_ = true;
  if (remote_.kind == ChannelKind::kPeer || remote_.kind == ChannelKind::kControl) {
    connection_->SetHighPriority();
  }
  if (credentials_ != nullptr) {
    if (remote_.kind != ChannelKind::kRelay) AnswerHello(local_);
  } else {
    if ((remote_features_ & kDatagramFeature) != 0) frames_until_upgrade_ = kUpgradeFrameCount;
    if ((remote_features_ & kBackgroundFeature) != 0)
      Send(DialerFeatures{kBackgroundFeature | kCreditFeature});
  }
  handler_->OnOpen(*this);
  return absl::OkStatus();
}

void Channel::AnswerHello(const Hello& acceptor) {
  // Copies fill whole segments, and failure detection relies on the control channel.
  const bool carries_requests = IsFromClient(remote_) || remote_.kind == ChannelKind::kPeer;
  is_upgrade_expected_ = carries_requests && connection_->ReserveDatagramToken() != 0;
  HelloReply reply{.cluster_id = acceptor.cluster_id,
                   .node = acceptor.node,
                   .incarnation = acceptor.client_id,
                   .features = kBaseFeatures,
                   .node_time_ms = acceptor.node_time_ms};
  if (is_upgrade_expected_) reply.features |= kDatagramFeature;
  if (carries_requests) reply.features |= kBackgroundFeature;
  Send(reply);
}

absl::Status Channel::Authenticate() {
  role_ = credentials_->Authenticate(remote_.password.GetPresentedValue());
  if (role_ >= GetRequiredRole(remote_)) return absl::OkStatus();
  return absl::PermissionDeniedError("the password is wrong or lacks the required role");
}

void Channel::RecheckPassword() {
  if (!is_open_ || is_closing_ || awaits_password_ ||
      credentials_->Authenticate(remote_.password.GetPresentedValue()) >= role_) {
    return;
  }
  awaits_password_ = true;
  SendPayload(MessageType::kPasswordRequest, {});
  close_timer_ = runtime_.Schedule(kHandshakeTimeout, [this] {
    const absl::Status reason = absl::UnauthenticatedError("the channel's password was removed");
    SendRefusal(reason);
    OnClosed(reason);
  });
}

absl::Status Channel::HandlePasswordFrame(MessageType type, std::string_view payload) {
  if (type == MessageType::kPasswordRequest && credentials_ == nullptr) {
    SendPayload(MessageType::kPasswordReply, local_.password.GetPresentedValue());
    return absl::OkStatus();
  }
  if (type != MessageType::kPasswordReply || !std::exchange(awaits_password_, false)) {
    return absl::InvalidArgumentError("unexpected password frame");
  }
  runtime_.Cancel(close_timer_);
  remote_.password = std::string(payload.substr(0, kMaxHandshakeFrameBytes));
  return Authenticate();
}

void Channel::SendUpgrade() {
  const uint64_t token = connection_->ReserveDatagramToken();
  if (token == 0) return;
  Send(DatagramUpgrade{token});
  connection_->UpgradeOutput();
  const auto hot_bytes =
      reinterpret_cast<uintptr_t>(&remote_.generation) - reinterpret_cast<uintptr_t>(this);
  connection_->AddPrefetchRange(this, hot_bytes);
  connection_->AddPrefetchRange(handler_, kHandlerPrefetchBytes);
  is_upgrade_expected_ = true;
}

absl::Status Channel::AcceptUpgrade(std::string_view payload, std::string_view remainder) {
  DatagramUpgrade upgrade;
  if (!Decode(payload, upgrade) || upgrade.token == 0) {
    return absl::InvalidArgumentError("malformed DatagramUpgrade frame");
  }
  if (credentials_ != nullptr) SendUpgrade();
  is_upgrade_expected_ = false;
  connection_->UpgradeInput(upgrade.token, remainder);
  return absl::OkStatus();
}

bool Channel::DecodeRemoteHello(std::string_view payload) {
  if (credentials_ != nullptr) return Decode(payload, remote_);
  HelloReply reply;
  if (!Decode(payload, reply)) return false;
  remote_ = {.kind = local_.kind,
             .cluster_id = reply.cluster_id,
             .node = reply.node,
             .client_id = reply.incarnation,
             .node_time_ms = reply.node_time_ms};
  remote_features_ = reply.features;
  return true;
}

absl::Status Channel::AcceptHello(std::string_view payload) {
  uint32_t wire_version = 0;
  if (Decoder(payload).Read(wire_version) && wire_version != kWireVersion) {
    return absl::FailedPreconditionError(
        fmt::format("wire version {} is not supported; expected {}", wire_version, kWireVersion));
  }
  if (!DecodeRemoteHello(payload) || remote_.kind > ChannelKind::kRelay || remote_.node > kNoNode) {
    return absl::InvalidArgumentError("malformed Hello frame");
  }
  if (credentials_ == nullptr && (remote_features_ & kBaseFeatures) != kBaseFeatures) {
    return absl::FailedPreconditionError("the server runs a release before 0.2.1; upgrade it");
  }
  if (credentials_ != nullptr) {
    if (absl::Status status = Authenticate(); !status.ok()) return status;
    credentials_listener_ = credentials_->AddListener([this] { RecheckPassword(); });
  }
  if (remote_.cluster_id != 0 && local_.cluster_id != 0 &&
      remote_.cluster_id != local_.cluster_id) {
    return absl::FailedPreconditionError(fmt::format("cluster ID {:016x} differs from {:016x}",
                                                     remote_.cluster_id, local_.cluster_id));
  }
  if (remote_.target_node != kNoNode && remote_.target_node != local_.node &&
      remote_.kind != ChannelKind::kRelay) {
    return absl::FailedPreconditionError(
        fmt::format("this address does not belong to node {}", remote_.target_node));
  }
  return absl::OkStatus();
}

}  // namespace pairkv
