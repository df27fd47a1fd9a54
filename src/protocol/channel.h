// Frames and the handshake of the native protocol. See docs/formats.md.
#ifndef PAIRKV_PROTOCOL_CHANNEL_H_
#define PAIRKV_PROTOCOL_CHANNEL_H_

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "protocol/credentials.h"
#include "protocol/message_type.h"
#include "runtime/runtime.h"

namespace pairkv {

inline constexpr uint32_t kWireVersion = 1;
inline constexpr size_t kFrameHeaderBytes = 5;  // Little-endian payload size (4), type (1).
inline constexpr size_t kMaxFrameBytes = size_t{96} << 20U;

// kClient and kRelay need Role::kApplication, kSnapshot needs Role::kAdmin, and the others
// Role::kCluster. For kRelay, the acceptor connects to Hello::target_node as that client.
enum class ChannelKind : uint8_t { kClient, kPeer, kBulk, kControl, kSnapshot, kRelay };

// The dialer's first frame, and what an acceptor tells of itself in its reply.
struct Hello {
  static constexpr MessageType kType = MessageType::kHello;
  uint32_t wire_version = kWireVersion;
  ChannelKind kind = ChannelKind::kClient;
  ClusterId cluster_id = 0;      // Refused if both sides know theirs and they differ.
  Password password;             // Sent by the dialer only.
  NodeId target_node = kNoNode;  // If set, any other acceptor refuses.
  NodeId node = kNoNode;         // The sender, if it is a node.
  // A client's random ID. A node that accepts a client's channel first closes that client's
  // channels with a lower `generation`, which fences every request still in flight on them.
  uint64_t client_id = 0;
  uint64_t generation = 0;
  uint64_t node_time_ms = 0;  // From a node; see Reply::node_time_ms.
  PAIRKV_FIELDS(wire_version, kind, cluster_id, password.GetPresentedValue(), target_node, node,
                client_id, generation, node_time_ms)

  // A node sends the incarnations of `node` and `target_node` in the two fields of a client.
  Incarnation incarnation() const { return static_cast<Incarnation>(client_id); }
  Incarnation target_incarnation() const { return static_cast<Incarnation>(generation); }
};

// Appends the header of a frame, and returns the offset to pass to EndFrame after the payload.
size_t BeginFrame(ByteBuffer& output, MessageType type);
void EndFrame(ByteBuffer& output, size_t frame_offset);

template <typename Message>
void AppendFrame(ByteBuffer& output, const Message& message) {
  const size_t frame_offset = BeginFrame(output, Message::kType);
  Encoder(output).Write(message);
  EndFrame(output, frame_offset);
}

void AppendPayloadFrame(ByteBuffer& output, MessageType type, std::string_view payload);

struct FrameHeader {
  uint32_t payload_bytes = 0;
  MessageType type{};
};
// `input` has at least kFrameHeaderBytes.
FrameHeader ReadFrameHeader(std::string_view input);

// Sees each run of complete frames before the first of them is handled. A run may span channels.
class FramePreviewer : public InputPreviewer {
 public:
  // `payload` is not validated, and stays valid until Finish returns.
  virtual void AddFrame(MessageType type, std::string_view payload) = 0;
  // Whether a run should end after the last added frame.
  virtual bool IsFull() const { return false; }

  // Adds a run of the complete frames at the start of `input`, and returns its size in bytes.
  size_t AddFrames(std::string_view input);
};

// No frame arrives before an earlier one, unless that is a background frame.
enum class FrameOrder : uint8_t {
  kForeground,
  // Above TransportTuning::max_small_frame_bytes, later frames may overtake it.
  kBackgroundIfLarge,
  // Overtakes no frame, and so may be a background frame itself.
  kAfterBackground,
};

class BackgroundReceiver;
class BackgroundSender;

// May be destroyed inside any of its callbacks.
class Channel final : private Connection::Handler {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // The remote Hello was accepted.
    virtual void OnOpen(Channel& /*channel*/) {}
    // Returns false if the message is malformed or not allowed, which closes the channel.
    virtual bool OnMessage(Channel& channel, MessageType type, std::string_view payload) = 0;
    // The last callback. A refused password is absl::StatusCode::kPermissionDenied.
    virtual void OnClose(Channel& channel, const absl::Status& reason) = 0;
    // A part of a large frame arrived, which shows that the remote process is running.
    virtual void OnFragment(Channel& /*channel*/) {}
    virtual void OnDrained(Channel& /*channel*/) {}
  };

  // Dials `address`. Messages sent before OnOpen follow the Hello.
  Channel(Runtime& runtime, const std::string& address, Hello local, Handler& handler);
  // Accepts `connection`. Nothing may be sent before OnOpen. `credentials` outlives the channel.
  Channel(Runtime& runtime, std::unique_ptr<Connection> connection, Hello local,
          const Credentials& credentials, Handler& handler);
  ~Channel() override;

  bool is_open() const { return is_open_; }
  const Hello& remote() const { return remote_; }
  // Returns true if the dialer knows Credit. Valid on the accepting side, from its first request.
  bool AcceptsCredits() const;
  // The node at the other end; on the dialing side also before OnOpen.
  NodeId peer_node() const { return credentials_ == nullptr ? local_.target_node : remote_.node; }
  Role role() const { return role_; }  // Of the dialer; valid on the accepting side.
  Connection& connection() { return *connection_; }
  void set_previewer(FramePreviewer& previewer) { previewer_ = &previewer; }
  void set_handler(Handler& handler) { handler_ = &handler; }

  template <typename Message>
  void Send(const Message& message, FrameOrder order = FrameOrder::kForeground) {
    ByteBuffer& output = connection_->GetOutput();
    const size_t frame_offset = output.size();
    AppendFrame(output, message);
    if (output.size() - frame_offset > max_small_frame_bytes_ ||
        order == FrameOrder::kAfterBackground) [[unlikely]] {
      RerouteLastFrame(frame_offset, order);
    }
  }
  void SendPayload(MessageType type, std::string_view payload);
  bool has_background_frames() const { return GetUnsentBytes() > connection_->GetUnsentBytes(); }
  // Includes the background frames.
  size_t GetUnsentBytes() const;
  // The memory of the background frames. A frame is freed after its last fragment.
  size_t GetHeldBackgroundBytes() const;
  // Of the incomplete frames for which OnFragment was called.
  size_t GetPartialInputBytes() const;
  // Names `acceptor` to the dialer. The channel calls it itself, unless it is of
  // ChannelKind::kRelay.
  void AnswerHello(const Hello& acceptor);
  // Tells the remote side why the caller is about to destroy the channel.
  void SendRefusal(const absl::Status& reason);
  // Delivers no more messages, and calls OnClose in the next loop iteration.
  void CloseLater(absl::Status reason);

 private:
  Channel(Runtime& runtime, std::unique_ptr<Connection> connection, Hello local,
          const Credentials* credentials, Handler& handler);

  size_t OnData(std::string_view input) override;
  InputPreviewer* PreviewData(std::string_view input) override;
  void OnClosed(const absl::Status& reason) override;
  void OnDrained() override { handler_->OnDrained(*this); }

  // Returns null if the remote end is not known to accept background frames.
  BackgroundSender* GetBackgroundSender();
  // Moves the frame at `frame_offset` of the output to the background, if `order` allows it.
  void RerouteLastFrame(size_t frame_offset, FrameOrder order);
  absl::Status HandleFragment(std::string_view payload);
  absl::Status DeliverMessage(MessageType type, std::string_view payload);
  absl::Status HandleFrame(MessageType type, std::string_view payload);
  bool DecodeRemoteHello(std::string_view payload);
  absl::Status AcceptHello(std::string_view payload);
  // Sets `role_` from the dialer's password.
  absl::Status Authenticate();
  // Asks the dialer for its current password if the accepted one has lost its role.
  void RecheckPassword();
  absl::Status HandlePasswordFrame(MessageType type, std::string_view payload);
  void SendUpgrade();
  absl::Status AcceptUpgrade(std::string_view payload, std::string_view remainder);

  // Sending reads only the first cache line, and receiving stops within `remote_`.
  Runtime& runtime_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<BackgroundSender> background_sender_;  // Created on first use.
  const size_t max_small_frame_bytes_;
  uint64_t remote_features_ = 0;
  Handler* handler_;
  FramePreviewer* previewer_ = nullptr;
  const Credentials* credentials_;  // Null on the dialing side.
  size_t partial_frame_bytes_ = 0;  // Of a large frame in the connection's input.
  size_t previewed_bytes_ = 0;      // Of the next input.
  bool* destroyed_flag_ = nullptr;
  Role role_ = Role::kNone;
  uint8_t frames_until_upgrade_ = 0;  // Not 0 while a dialer delays the upgrade.
  bool is_upgrade_expected_ = false;
  bool awaits_password_ = false;
  bool is_open_ = false;
  bool is_closing_ = false;
  bool is_closed_ = false;
  Hello remote_;
  Hello local_;
  std::unique_ptr<BackgroundReceiver> background_receiver_;  // Created on first use.
  std::shared_ptr<void> credentials_listener_;
  Runtime::TimerId close_timer_ = 0;
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_CHANNEL_H_
