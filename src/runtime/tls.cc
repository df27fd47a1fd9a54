#include "runtime/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "common/check.h"
#include "runtime/detached_connection.h"

namespace pairkv {
namespace {

// Input waits for UpgradeInput only while the handler is paused or in the backlog.
constexpr size_t kMaxUpgradedInputBytes = size_t{32} << 20U;
// OpenSSL allocates the announced size of a ClientHello at once.
constexpr size_t kMaxClientHelloBytes = size_t{16} << 10U;
constexpr size_t kClientHelloPrefixBytes = SSL3_RT_HEADER_LENGTH + SSL3_HM_HEADER_LENGTH;
// Each costs a key derivation and yields no plaintext. A peer needs one in millions of records.
constexpr size_t kMaxKeyUpdatesPerRead = 16;

// Returns the size that the first kClientHelloPrefixBytes of `input` announce, or 0 if they start
// no handshake record.
size_t ReadClientHelloBytes(std::string_view input) {
  if (input.front() != SSL3_RT_HANDSHAKE) return 0;
  size_t byte_count = 0;
  for (size_t index = SSL3_RT_HEADER_LENGTH + 1; index < kClientHelloPrefixBytes; ++index) {
    byte_count = byte_count << 8U | static_cast<uint8_t>(input[index]);
  }
  return byte_count;
}

std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown error";
}

// SSL_get_error needs an empty queue. Clearing one that is empty costs as much as a short record.
void ClearOpenSslErrors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

absl::Status MakeTlsFileError(std::string_view description, const std::string& path) {
  return absl::InvalidArgumentError(
      fmt::format("cannot use TLS {} \"{}\": {}", description, path, TakeOpenSslError()));
}

// Finds where the TLS records in a byte stream end.
class RecordScanner {
 public:
  bool is_at_boundary() const { return header_index_ == 0 && body_bytes_ == 0; }

  // Returns the size of the prefix of `input` that continues the records. A SegmentHeader with
  // offset 0 ends them, because 0 is no content type of TLS.
  size_t ScanRecords(std::string_view input) {
    size_t offset = 0;
    while (offset < input.size() && !(is_at_boundary() && input[offset] == 0)) {
      if (body_bytes_ > 0) {
        const size_t byte_count = std::min(body_bytes_, input.size() - offset);
        offset += byte_count;
        body_bytes_ -= byte_count;
        continue;
      }
      last_header_bytes_ =
          static_cast<uint16_t>(last_header_bytes_ << 8U | static_cast<uint8_t>(input[offset++]));
      header_index_ = (header_index_ + 1) % SSL3_RT_HEADER_LENGTH;
      if (header_index_ == 0) body_bytes_ = last_header_bytes_;
    }
    return offset;
  }

 private:
  size_t header_index_ = 0;
  size_t body_bytes_ = 0;           // That the current record still has.
  uint16_t last_header_bytes_ = 0;  // A header ends with the big-endian size of its body.
};

class TlsConnection final : public BufferedConnection,
                            private Connection::Handler,
                            private AuthenticationLimiter::Entry {
 public:
  // Acts as the server if `host` is null.
  TlsConnection(ConnectionContext& connections, SSL_CTX* context,
                std::unique_ptr<Connection> transport, const std::string* host)
      : BufferedConnection(connections), transport_(std::move(transport)), ssl_context_(context) {
    transport_->SetHandler(this);
    if (host != nullptr && CreateSession()) PrepareClientHandshake(*host);
  }

  TlsConnection(ConnectionContext& connections, std::unique_ptr<Connection> transport,
                DetachedConnection& detached)
      : TlsConnection(connections, nullptr, std::move(transport), nullptr) {
    session_ = std::move(detached.tls_session);
    BIO_set_data(SSL_get_rbio(session_.get()), this);
    SSL_set_msg_callback_arg(session_.get(), this);
    if (!detached.decrypted_input.empty()) QueueInput(detached.decrypted_input.view());
  }

  ~TlsConnection() override {
    if (!IsEstablished()) return;
    EncryptOutput(output().size());
    SSL_shutdown(session_.get());
    ERR_clear_error();
  }

  size_t GetUnsentBytes() const override {
    return BufferedConnection::GetUnsentBytes() + transport_->GetUnsentBytes();
  }
  size_t GetUnacknowledgedBytes() const override {
    // Output that waits for the handshake says nothing about the path to the peer's host.
    const size_t plaintext_bytes = IsEstablished() ? BufferedConnection::GetUnsentBytes() : 0;
    return plaintext_bytes + transport_->GetUnacknowledgedBytes();
  }
  void SetDeadPeerTimeout(Duration timeout) override { transport_->SetDeadPeerTimeout(timeout); }
  // The transport ends its stream once it has sent the alert close_notify.
  void ShutDownOutput() override {
    if (!IsEstablished()) return transport_->ShutDownOutput();
    SSL_shutdown(session_.get());
    ERR_clear_error();
    is_sending_close_notify_ = true;
    transport_->NotifyWhenDrained();
  }
  std::shared_ptr<DetachedConnection> Detach() override {
    if (!IsEstablished() || is_closing() || GetUnsentBytes() > 0) return nullptr;
    std::shared_ptr<DetachedConnection> detached = transport_->Detach();
    if (detached == nullptr) return nullptr;
    detached->tls_session = std::move(session_);
    detached->decrypted_input = TakeQueuedInput();
    return detached;
  }
  bool HasPeerClosed() const override { return transport_->HasPeerClosed(); }
  bool IsNearDescriptorLimit() const override { return transport_->IsNearDescriptorLimit(); }
  void SetAwaitingAuthentication(bool is_awaiting) override {
    is_awaiting_authentication_ = is_awaiting;
    needs_admission_ |= is_awaiting;
    EndAdmission();
    transport_->SetAwaitingAuthentication(is_awaiting);
  }
  void SetHighPriority() override {
    BufferedConnection::SetHighPriority();
    transport_->SetHighPriority();
  }

  // The transport carries the same ordered stream of TLS records after its upgrade.
  uint64_t ReserveDatagramToken() override {
    const uint64_t token = transport_->ReserveDatagramToken();
    is_upgrade_expected_ |= token != 0 && !is_input_upgraded_;
    return token;
  }
  void UpgradeOutput() override {
    EncryptOutput(output().size());
    transport_->UpgradeOutput();
    transport_->AddPrefetchRange(this, sizeof(*this));
  }
  void UpgradeInput(uint64_t remote_token, std::string_view remainder) override {
    if (!remainder.empty() || !record_scanner_.is_at_boundary()) {
      return Fail(absl::InvalidArgumentError("TLS: data follows the datagram upgrade"));
    }
    is_upgrade_expected_ = false;
    is_input_upgraded_ = true;
    transport_->UpgradeInput(remote_token, std::exchange(upgraded_input_, {}).view());
  }
  void AllowLateRetransmission(size_t byte_count) override { non_urgent_bytes_ += byte_count; }
  void SkipPacketSpacing() override { transport_->SkipPacketSpacing(); }
  void AddPrefetchRange(const void* address, size_t byte_count) override {
    transport_->AddPrefetchRange(address, byte_count);
  }

 private:
  // Lets OpenSSL use the transport's buffers, so that it keeps none of its own.
  static const BIO_METHOD* GetBioMethod() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "pairkv");
      BIO_meth_set_write(result, [](BIO* bio, const char* bytes, int byte_count) {
        auto* self = static_cast<TlsConnection*>(BIO_get_data(bio));
        self->transport_->GetOutput().Append({bytes, static_cast<size_t>(byte_count)});
        return byte_count;
      });
      BIO_meth_set_read(result, [](BIO* bio, char* bytes, int capacity) {
        std::string_view& input = static_cast<TlsConnection*>(BIO_get_data(bio))->ciphertext_;
        BIO_clear_retry_flags(bio);
        if (input.empty()) {
          BIO_set_retry_read(bio);
          return -1;
        }
        const size_t byte_count = input.copy(bytes, static_cast<size_t>(capacity));
        input.remove_prefix(byte_count);
        return static_cast<int>(byte_count);
      });
      BIO_meth_set_ctrl(result, [](BIO*, int command, auto, void*) {
        return command == BIO_CTRL_FLUSH ? 1L : 0L;
      });
      return result;
    }();
    return method;
  }

  bool IsEstablished() const {
    return !has_failed() && session_ != nullptr && SSL_is_init_finished(session_.get()) == 1;
  }

  // Fails the connection if it returns false.
  bool CreateSession() {
    session_.reset(SSL_new(ssl_context_));
    BIO* bio = session_ != nullptr ? BIO_new(GetBioMethod()) : nullptr;
    if (bio == nullptr) {
      FailWithMessage(TakeOpenSslError());
      return false;
    }
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    SSL_set_bio(session_.get(), bio, bio);
    SSL_set_msg_callback(session_.get(), &CountKeyUpdate);
    SSL_set_msg_callback_arg(session_.get(), this);
    return true;
  }

  static void CountKeyUpdate(int is_sent, int /*version*/, int content_type, const void* message,
                             size_t byte_count, SSL* /*session*/, void* connection) {
    auto* self = static_cast<TlsConnection*>(connection);
    if (is_sent == 0 && content_type == SSL3_RT_HANDSHAKE && byte_count > 0 &&
        *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE &&
        ++self->key_update_count_ > kMaxKeyUpdatesPerRead) {
      self->ciphertext_ = {};
      self->FailWithMessage(fmt::format("more than {} key updates at once", kMaxKeyUpdatesPerRead));
    }
  }

  // Takes `input`, the first bytes of an accepted connection, and returns how many it consumed.
  size_t ReceiveClientHello(std::string_view input) {
    if (input.front() == SSL3_RT_HANDSHAKE && input.size() < kClientHelloPrefixBytes) return 0;
    if (const size_t hello_bytes = ReadClientHelloBytes(input);
        hello_bytes > kMaxClientHelloBytes) {
      FailWithMessage(fmt::format("a ClientHello of {} bytes exceeds the limit of {}", hello_bytes,
                                  kMaxClientHelloBytes));
    } else if (needs_admission_) {
      HoldHandshakeInput(input);
      context().authentication_limiter.AddWaiter(*this);
    } else {
      StartServerHandshake(input);
    }
    return input.size();
  }

  void HoldHandshakeInput(std::string_view input) {
    handshake_input_.Append(input);
    transport_->SetReadingPaused(true);
  }

  void StartServerHandshake(std::string_view client_hello) {
    // The key exchange takes milliseconds, and a peer that has closed can never finish it.
    if (transport_->HasPeerClosed()) FailWithClosedPeer();
    if (has_failed() || !CreateSession()) return LeaveLimiter();
    SSL_set_accept_state(session_.get());
    HandleRecords(client_hello);
  }

  void EndAdmission() {
    if (!is_awaiting_authentication_ && IsEstablished()) LeaveLimiter();
  }
  void OnAdmitted() override {
    transport_->SetReadingPaused(false);
    const ByteBuffer input = std::exchange(handshake_input_, {});
    if (session_ == nullptr) return StartServerHandshake(input.view());
    if (has_failed()) return;
    input.empty() ? SendClientHello() : HandleRecords(input.view());
  }
  void OnEvicted() override {
    session_.reset();
    FailWithMessage("too many connections have not authenticated");
  }

  void PrepareClientHandshake(const std::string& host) {
    SSL* session = session_.get();
    SSL_set_connect_state(session);
    SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
    X509_VERIFY_PARAM* parameters = SSL_get0_param(session);
    if (!RequireCertificateHost(parameters, host) ||
        (X509_VERIFY_PARAM_get0_host(parameters, 0) != nullptr &&
         SSL_set_tlsext_host_name(session, host.c_str()) != 1)) {
      return FailWithTlsError();
    }
    context().authentication_limiter.AddDialer(*this, /*has_started=*/false);
  }

  void SendClientHello() {
    SSL* session = session_.get();
    ERR_clear_error();
    if (SSL_get_error(session, SSL_do_handshake(session)) != SSL_ERROR_WANT_READ) {
      FailWithTlsError();
    }
  }

  void FailWithTlsError() {
    std::string message = TakeOpenSslError();
    if (const auto result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
      message += fmt::format(": {}", X509_verify_cert_error_string(result));
    }
    FailWithMessage(message);
  }

  void FailWithMessage(const std::string& message) {
    context().runtime.counters().Increment("tls_failures");
    Fail(absl::UnavailableError("TLS: " + message));
  }

  void FailWithClosedPeer() {
    Fail(absl::UnavailableError("TLS: the peer closed the connection during the handshake"));
  }

  void EncryptOutput(size_t byte_count) {
    if (!IsEstablished() || byte_count == 0) return;
    const bool is_urgent = std::exchange(non_urgent_bytes_, 0) != output().size();
    const size_t previous_bytes = transport_->GetUnsentBytes();
    ClearOpenSslErrors();
    if (SSL_write_ex(session_.get(), output().data(), byte_count, &byte_count) != 1) {
      return FailWithTlsError();
    }
    if (!is_urgent) {
      transport_->AllowLateRetransmission(transport_->GetUnsentBytes() - previous_bytes);
    }
    ConsumeOutput(byte_count);
    if (!output().empty()) RequestFlush();
  }

  void Flush() override { EncryptOutput(std::min(output().size(), kMaxFlushBytes)); }

  void SetInputBlocked(bool blocked) override { transport_->SetReadingPaused(blocked); }

  void AwaitTransportDrain() override {
    if (transport_->GetUnsentBytes() > 0) transport_->NotifyWhenDrained();
  }

  // Decrypts `input` early, so that the handler can prefetch for a batch of connections. These are
  // the next bytes of the stream, even if their datagram is dropped and they arrive again.
  InputPreviewer* PreviewData(std::string_view input) override {
    if (!is_input_upgraded_ || previewed_bytes_ > 0 || has_failed()) return nullptr;
    previewed_bytes_ = input.size();
    DecryptInput(input, previewed_plaintext_);
    return has_failed() ? nullptr : PreviewInput(previewed_plaintext_.view());
  }

  size_t OnData(std::string_view input) override {
    if (has_failed()) return input.size();
    if (session_ == nullptr) return ReceiveClientHello(input);
    if (IsEstablished() || SSL_is_server(session_.get()) == 1) {
      HandleRecords(input);
    } else {
      HoldHandshakeInput(input);
      context().authentication_limiter.AddDialer(*this, /*has_started=*/true);
    }
    return input.size();
  }

  // The handler may destroy this connection.
  void HandleRecords(std::string_view input) {
    const std::string_view records = input.substr(0, HoldUpgradedInput(input));
    const size_t skipped_bytes = std::min(previewed_bytes_, records.size());
    previewed_bytes_ -= skipped_bytes;
    if (previewed_bytes_ > 0) return;
    FlushQueue& flush_queue = context().flush_queue;  // The handler may destroy this connection.
    ByteBuffer plaintext = std::move(previewed_plaintext_);
    if (skipped_bytes < records.size()) DecryptInput(records.substr(skipped_bytes), plaintext);
    if (has_read_close_notify_) EndInput();
    if (!output().empty()) RequestFlush();  // It may have waited for the handshake.
    if (!plaintext.empty()) DeliverInput(plaintext.view());
    flush_queue.ReclaimStorage(plaintext);
  }

  // Appends to `plaintext`.
  void DecryptInput(std::string_view input, ByteBuffer& plaintext) {
    key_update_count_ = 0;
    ciphertext_ = input;
    context().flush_queue.LendStorage(plaintext);
    plaintext.Reserve(input.size() + SSL3_RT_MAX_PLAIN_LENGTH);
    ClearOpenSslErrors();
    int result = 0;
    // OpenSSL does not read ahead, and each call has room for a whole record.
    do {
      result = SSL_read(session_.get(), plaintext.Reserve(SSL3_RT_MAX_PLAIN_LENGTH),
                        SSL3_RT_MAX_PLAIN_LENGTH);
      plaintext.Commit(static_cast<size_t>(std::max(result, 0)));
    } while (result > 0 && !ciphertext_.empty());
    ciphertext_ = {};
    EndAdmission();
    const int error = result > 0 ? SSL_ERROR_WANT_READ : SSL_get_error(session_.get(), result);
    if (error == SSL_ERROR_ZERO_RETURN && IsEstablished()) {
      has_read_close_notify_ = true;
    } else if (error != SSL_ERROR_WANT_READ) {
      FailWithTlsError();
    }
  }

  // Keeps the part of `input` that the remote end sent after its UpgradeOutput, which the transport
  // must decode, and returns the size of the part before it.
  size_t HoldUpgradedInput(std::string_view input) {
    if (is_input_upgraded_) return input.size();
    const size_t record_bytes = upgraded_input_.empty() ? record_scanner_.ScanRecords(input) : 0;
    if (!is_upgrade_expected_) return input.size();
    upgraded_input_.Append(input.substr(record_bytes));
    if (upgraded_input_.size() > kMaxUpgradedInputBytes) {
      Fail(absl::ResourceExhaustedError(
          fmt::format("TLS: {} bytes wait for the datagram upgrade", upgraded_input_.size())));
    }
    return record_bytes;
  }

  void OnClosed(const absl::Status& reason) override {
    if (!absl::IsOutOfRange(reason)) return Fail(reason);
    if (IsEstablished()) return EndInput();
    FailWithClosedPeer();
  }

  void OnDrained() override {
    if (std::exchange(is_sending_close_notify_, false)) transport_->ShutDownOutput();
    ConsumeOutput(0);
  }

  std::unique_ptr<Connection> transport_;
  SSL_CTX* ssl_context_;
  // An accepted connection has none before its handshake starts.
  std::unique_ptr<SSL, decltype(&SSL_free)> session_{nullptr, &SSL_free};
  ByteBuffer handshake_input_;   // Waits for OnAdmitted.
  std::string_view ciphertext_;  // The input that OpenSSL has not read yet.
  // PreviewData has decrypted this many bytes that have not reached OnData.
  size_t previewed_bytes_ = 0;
  ByteBuffer previewed_plaintext_;
  RecordScanner record_scanner_;
  ByteBuffer upgraded_input_;
  size_t non_urgent_bytes_ = 0;  // Of output().
  size_t key_update_count_ = 0;  // In the current OnData.
  bool is_awaiting_authentication_ = false;
  bool needs_admission_ = false;
  bool is_sending_close_notify_ = false;
  bool has_read_close_notify_ = false;
  bool is_upgrade_expected_ = false;
  bool is_input_upgraded_ = false;
};

}  // namespace

bool RequireCertificateHost(X509_VERIFY_PARAM* parameters, const std::string& host) {
  return X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) == 1 ||
         (!host.empty() && X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size()) == 1);
}

absl::StatusOr<TlsLayer> TlsLayer::Create(const TlsOptions& options) {
  if (options.certificate_file.empty() != options.key_file.empty()) {
    return absl::InvalidArgumentError("the TLS certificate file and key file must be set together");
  }
  TlsLayer layer;
  layer.encrypts_outgoing_ = !options.ca_file.empty();
  layer.encrypts_accepted_ = !options.certificate_file.empty();
  if (!layer.encrypts_outgoing_ && !layer.encrypts_accepted_) return layer;

  SSL_CTX* context = SSL_CTX_new(TLS_method());
  if (context == nullptr) return absl::InternalError("TLS: " + TakeOpenSslError());
  layer.context_.reset(context, &SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  if (layer.encrypts_outgoing_ && SSL_CTX_load_verify_file(context, options.ca_file.c_str()) != 1) {
    return MakeTlsFileError("CA file", options.ca_file);
  }
  if (!layer.encrypts_accepted_) return layer;
  if (SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()) != 1) {
    return MakeTlsFileError("certificate file", options.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, options.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return MakeTlsFileError("key file", options.key_file);
  }
  return layer;
}

std::unique_ptr<Connection> TlsLayer::WrapOutgoing(ConnectionContext& connections,
                                                   std::unique_ptr<Connection> transport,
                                                   const std::string& host) const {
  if (!encrypts_outgoing_) return transport;
  return std::make_unique<TlsConnection>(connections, context_.get(), std::move(transport), &host);
}

std::unique_ptr<Connection> TlsLayer::WrapAttached(ConnectionContext& connections,
                                                   std::unique_ptr<Connection> transport,
                                                   DetachedConnection& detached) {
  if (detached.tls_session == nullptr) return transport;
  return std::make_unique<TlsConnection>(connections, std::move(transport), detached);
}

std::unique_ptr<Connection> TlsLayer::WrapAccepted(ConnectionContext& connections,
                                                   std::unique_ptr<Connection> transport) const {
  if (!encrypts_accepted_) return transport;
  return std::make_unique<TlsConnection>(connections, context_.get(), std::move(transport),
                                         nullptr);
}

}  // namespace pairkv
