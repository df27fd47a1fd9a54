#include "runtime/tls_record_layer.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <memory>
#include <span>
#include <string>

#include "common/check.h"

namespace pairkv {

struct TlsRecordLayer::Suite {
  uint32_t id;
  const char* cipher_name;
  const char* digest_name;
  size_t key_bytes;
};

namespace {

constexpr size_t kTlsHeaderBytes = SSL3_RT_HEADER_LENGTH;
constexpr size_t kTlsTagBytes = 16;
constexpr size_t kMaxTlsContentBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kMaxTlsRecordBytes = kTlsHeaderBytes + kMaxTlsContentBytes + 1 + kTlsTagBytes;
// More than the largest NewSessionTicket.
constexpr size_t kMaxTlsMessageBytes = size_t{129} << 10U;
constexpr std::string_view kKeyUpdateHeader("\x18\0\0\x01", SSL3_HM_HEADER_LENGTH);

size_t ReadBigEndian(std::string_view bytes) {
  size_t value = 0;
  for (const char byte : bytes) value = value << 8U | static_cast<uint8_t>(byte);
  return value;
}

// Returns the size of the record at the start of `input`, or of its header if that is incomplete.
size_t GetTlsRecordBytes(std::string_view input) {
  return kTlsHeaderBytes + (input.size() < kTlsHeaderBytes ? 0 : ReadBigEndian(input.substr(3, 2)));
}

void ExpandLabel(const char* digest_name, std::span<uint8_t> secret, std::string label,
                 std::span<uint8_t> output) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(function),
                                                                          &EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = digest_name;
  std::string prefix = "tls13 ";
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  PAIRKV_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1,
               "deriving the TLS secret with label={} digest={} failed", label, digest);
}

// A null `output` makes `input` additional data.
void UpdateCipher(EVP_CIPHER_CTX* context, char* output, std::string_view input) {
  int byte_count = 0;
  PAIRKV_CHECK(EVP_CipherUpdate(context, reinterpret_cast<uint8_t*>(output), &byte_count,
                                reinterpret_cast<const uint8_t*>(input.data()),
                                static_cast<int>(input.size())) == 1,
               "EVP_CipherUpdate failed for {} bytes", input.size());
}

bool FinishCipher(EVP_CIPHER_CTX* context) {
  int byte_count = 0;
  uint8_t unused_output = 0;
  return EVP_CipherFinal_ex(context, &unused_output, &byte_count) == 1;
}

std::array<OSSL_PARAM, 2> DescribeTag(void* tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, kTlsTagBytes), OSSL_PARAM_END}};
}

}  // namespace

TlsRecordLayer::Direction::~Direction() {
  OPENSSL_cleanse(iv.data(), iv.size());
  OPENSSL_cleanse(key.data(), key.size());
  OPENSSL_cleanse(secret.data(), secret.size());
}

void TlsRecordLayer::RecordSecret(const SSL* session, std::string_view line) {
  const bool is_server_secret = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  is_server_ = SSL_is_server(session) == 1;
  Direction& direction = is_server_secret == is_server_ ? send_ : receive_;
  const std::string_view digits = line.substr(line.rfind(' ') + 1);
  if (digits.size() > 2 * direction.secret.size()) return;
  direction.secret_bytes = static_cast<uint8_t>(digits.size() / 2);
  for (size_t index = 0; index < direction.secret_bytes; ++index) {
    direction.secret[index] = static_cast<uint8_t>(16 * OPENSSL_hexchar2int(digits[2 * index]) +
                                                   OPENSSL_hexchar2int(digits[2 * index + 1]));
  }
}

bool TlsRecordLayer::TryStart(const SSL* session) {
  static constexpr std::array<Suite, 3> kSuites = {{
      {TLS1_3_CK_AES_256_GCM_SHA384, "AES-256-GCM", "SHA384", 32},
      {TLS1_3_CK_AES_128_GCM_SHA256, "AES-128-GCM", "SHA256", 16},
      {TLS1_3_CK_CHACHA20_POLY1305_SHA256, "ChaCha20-Poly1305", "SHA256", 32},
  }};
  const uint32_t id = SSL_CIPHER_get_id(SSL_get_current_cipher(session));
  const auto* const suite = std::ranges::find(kSuites, id, &Suite::id);
  const uint8_t size_code = SSL_SESSION_get_max_fragment_length(SSL_get_session(session));
  if (suite == kSuites.end() || send_.secret_bytes == 0 || receive_.secret_bytes == 0 ||
      (size_code >= TLSEXT_max_fragment_length_512 &&
       size_code <= TLSEXT_max_fragment_length_4096) ||
      SSL_has_pending(session) == 1) {
    return false;
  }
  suite_ = suite;
  DeriveKey(send_);
  DeriveKey(receive_);
  return true;
}

void TlsRecordLayer::EncryptData(std::string_view plaintext, ByteBuffer& output) {
  while (!plaintext.empty() && !has_sent_alert_) {
    if (std::exchange(is_key_update_due_, false) || send_.sequence >= max_records_per_key_) {
      EncryptRecord(SSL3_RT_HANDSHAKE, std::string(kKeyUpdateHeader) + '\0', output);
      UpdateKey(send_);
    }
    const std::string_view content = plaintext.substr(0, kMaxTlsContentBytes);
    EncryptRecord(SSL3_RT_APPLICATION_DATA, content, output);
    plaintext.remove_prefix(content.size());
  }
}

void TlsRecordLayer::EncryptAlert(ByteBuffer& output) {
  if (std::exchange(has_sent_alert_, true)) return;
  const char level = alert_ == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  EncryptRecord(SSL3_RT_ALERT, std::string{level, static_cast<char>(alert_)}, output);
}

absl::Status TlsRecordLayer::DecryptRecords(std::string_view input, ByteBuffer& plaintext) {
  key_update_count_ = 0;
  while (!input.empty() && input_status_.ok()) {
    const size_t record_bytes =
        GetTlsRecordBytes(partial_record_.empty() ? input : partial_record_.view());
    std::string_view record = input.substr(0, record_bytes - partial_record_.size());
    input.remove_prefix(record.size());
    if (record.size() < record_bytes) {
      partial_record_.Append(record);
      record = partial_record_.view();
    }
    if (const size_t byte_count = GetTlsRecordBytes(record); byte_count > kMaxTlsRecordBytes) {
      FailInput(SSL_AD_RECORD_OVERFLOW, fmt::format("a record has {} bytes", byte_count));
    } else if (record.size() == byte_count) {
      HandleRecord(record, plaintext);
      partial_record_.Reset(0);
    }
  }
  return input_status_;
}

bool TlsRecordLayer::TryDecryptData(std::string_view input, ByteBuffer& plaintext) {
  if (!input_status_.ok() || !partial_record_.empty() || !partial_message_.empty() ||
      input.size() != GetTlsRecordBytes(input) || input.size() > kMaxTlsRecordBytes) {
    return false;
  }
  const std::string_view content = DecryptRecord(input, plaintext.Reserve(input.size()));
  if (!content.ends_with(SSL3_RT_APPLICATION_DATA)) return false;
  ++receive_.sequence;
  plaintext.Commit(content.size() - 1);
  return true;
}

void TlsRecordLayer::DeriveKey(Direction& direction) const {
  const auto secret = std::span(direction.secret).first(direction.secret_bytes);
  ExpandLabel(suite_->digest_name, secret, "key",
              std::span(direction.key).first(suite_->key_bytes));
  ExpandLabel(suite_->digest_name, secret, "iv", direction.iv);
  direction.sequence = 0;
}

void TlsRecordLayer::UpdateKey(Direction& direction) const {
  Direction previous = direction;
  ExpandLabel(suite_->digest_name, std::span(previous.secret).first(previous.secret_bytes),
              "traffic upd", std::span(direction.secret).first(direction.secret_bytes));
  DeriveKey(direction);
}

// Expanding the key for each record takes less time than one cache miss.
EVP_CIPHER_CTX* TlsRecordLayer::StartRecord(const Direction& direction, const char* header) const {
  using Context = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;
  thread_local const Context context(EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free);
  thread_local const Suite* context_suite = nullptr;
  const EVP_CIPHER* cipher = nullptr;  // Null keeps that of the previous record.
  if (std::exchange(context_suite, suite_) != suite_) {
    cipher = EVP_get_cipherbyname(suite_->cipher_name);
    PAIRKV_CHECK(cipher != nullptr, "OpenSSL lacks the cipher {}", suite_->cipher_name);
  }
  std::array<uint8_t, 12> nonce = direction.iv;
  for (size_t index = 0; index < sizeof(direction.sequence); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<uint8_t>(direction.sequence >> (8 * index));
  }
  PAIRKV_CHECK(EVP_CipherInit_ex2(context.get(), cipher, direction.key.data(), nonce.data(),
                                  &direction == &send_ ? 1 : 0, nullptr) == 1,
               "EVP_CipherInit_ex2 failed for {}", suite_->cipher_name);
  UpdateCipher(context.get(), nullptr, {header, kTlsHeaderBytes});
  return context.get();
}

void TlsRecordLayer::EncryptRecord(uint8_t type, std::string_view content, ByteBuffer& output) {
  const size_t body_bytes = content.size() + 1 + kTlsTagBytes;
  const std::array<uint8_t, kTlsHeaderBytes> header = {
      SSL3_RT_APPLICATION_DATA, TLS1_2_VERSION_MAJOR, TLS1_2_VERSION_MINOR,
      static_cast<uint8_t>(body_bytes >> 8U), static_cast<uint8_t>(body_bytes)};
  char* const record = output.Reserve(kTlsHeaderBytes + body_bytes);
  output.AppendObject(header);
  output.Append(content);
  output.AppendObject(type);
  EVP_CIPHER_CTX* context = StartRecord(send_, record);
  ++send_.sequence;
  char* const body = record + kTlsHeaderBytes;
  UpdateCipher(context, body, {body, content.size() + 1});
  auto tag = DescribeTag(body + content.size() + 1);
  PAIRKV_CHECK(FinishCipher(context) && EVP_CIPHER_CTX_get_params(context, tag.data()) == 1,
               "encrypting a record of {} bytes failed", content.size());
  output.Commit(kTlsTagBytes);
}

std::string_view TlsRecordLayer::DecryptRecord(std::string_view record, char* space) const {
  if (record.size() <= kTlsHeaderBytes + kTlsTagBytes || record[0] != SSL3_RT_APPLICATION_DATA) {
    return {};
  }
  const size_t byte_count = record.size() - kTlsHeaderBytes - kTlsTagBytes;
  EVP_CIPHER_CTX* context = StartRecord(receive_, record.data());
  UpdateCipher(context, space, record.substr(kTlsHeaderBytes, byte_count));
  std::array<char, kTlsTagBytes> tag{};
  record.copy(tag.data(), tag.size(), record.size() - tag.size());
  if (EVP_CIPHER_CTX_set_params(context, DescribeTag(tag.data()).data()) != 1 ||
      !FinishCipher(context)) {
    return {};
  }
  const std::string_view padded(space, byte_count);
  return padded.substr(0, padded.find_last_not_of('\0') + 1);
}

void TlsRecordLayer::HandleRecord(std::string_view record, ByteBuffer& plaintext) {
  std::string_view content = DecryptRecord(record, plaintext.Reserve(record.size()));
  if (content.empty()) return FailInput(SSL_AD_BAD_RECORD_MAC, "a record is not authentic");
  ++receive_.sequence;
  const int type = static_cast<uint8_t>(content.back());
  content.remove_suffix(1);
  if (type == SSL3_RT_APPLICATION_DATA && partial_message_.empty()) {
    plaintext.Commit(content.size());
  } else if (type == SSL3_RT_HANDSHAKE && !content.empty()) {
    HandleHandshake(content);
  } else if (type == SSL3_RT_ALERT && content.size() == 2) {
    HandleAlert(content);
  } else {
    FailInput(SSL_AD_UNEXPECTED_MESSAGE,
              fmt::format("unexpected record of type {} with {} bytes", type, content.size()));
  }
}

void TlsRecordLayer::HandleAlert(std::string_view content) {
  const int description = static_cast<uint8_t>(content[1]);
  if (description == SSL_AD_CLOSE_NOTIFY) {
    input_status_ = absl::OutOfRangeError("close_notify");
  } else if (description != SSL_AD_USER_CANCELLED) {
    has_sent_alert_ = true;  // A fatal alert gets no answer.
    input_status_ = absl::UnavailableError(
        fmt::format("received the alert \"{}\"", SSL_alert_desc_string_long(description)));
  }
}

void TlsRecordLayer::HandleHandshake(std::string_view content) {
  partial_message_.Append(content);
  while (partial_message_.size() >= SSL3_HM_HEADER_LENGTH) {
    const std::string_view input = partial_message_.view();
    const size_t byte_count = SSL3_HM_HEADER_LENGTH + ReadBigEndian(input.substr(1, 3));
    // Tickets are ignored. A key update must end its record, because the next has another key.
    const bool is_ticket =
        !is_server_ && input[0] == SSL3_MT_NEWSESSION_TICKET && byte_count <= kMaxTlsMessageBytes;
    if (!is_ticket && (!input.starts_with(kKeyUpdateHeader) || input.size() > byte_count)) {
      return FailInput(SSL_AD_UNEXPECTED_MESSAGE,
                       fmt::format("unexpected handshake message of type {} with {} bytes",
                                   static_cast<int>(input[0]), byte_count));
    }
    if (input.size() < byte_count) return;
    if (!is_ticket) {
      if (static_cast<uint8_t>(input.back()) > SSL_KEY_UPDATE_REQUESTED) {
        return FailInput(SSL_AD_ILLEGAL_PARAMETER, "a key update is malformed");
      }
      if (++key_update_count_ > kMaxKeyUpdatesPerRead) {
        return FailInput(SSL_AD_UNEXPECTED_MESSAGE,
                         fmt::format("more than {} key updates at once", kMaxKeyUpdatesPerRead));
      }
      is_key_update_due_ |= input.back() == SSL_KEY_UPDATE_REQUESTED;
      UpdateKey(receive_);
    }
    partial_message_.Consume(byte_count);
  }
  if (partial_message_.empty()) partial_message_.Reset(0);
}

void TlsRecordLayer::FailInput(uint8_t alert, std::string_view message) {
  alert_ = alert;
  input_status_ = absl::UnavailableError(std::string(message));
}

}  // namespace pairkv
