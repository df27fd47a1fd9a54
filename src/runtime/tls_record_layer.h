// The records of TLS 1.3 after the handshake (RFC 8446, sections 4.6, 5 and 7), over OpenSSL's
// ciphers and key derivation. An SSL object spreads this state over a dozen allocations, each a
// cache miss when a server has many clients. It performs no I/O. See journal/tls-records.md.
#ifndef PAIRKV_RUNTIME_TLS_RECORD_LAYER_H_
#define PAIRKV_RUNTIME_TLS_RECORD_LAYER_H_

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <string_view>

#include "absl/status/status.h"
#include "common/byte_buffer.h"

namespace pairkv {

class TlsRecordLayer {
 public:
  // Each costs a key derivation and yields no plaintext. A peer needs one in millions of records.
  static constexpr size_t kMaxKeyUpdatesPerRead = 16;
  // RFC 8446 allows AES-GCM 2^24.5 records with one key.
  static constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 24U;

  TlsRecordLayer() = default;
  explicit TlsRecordLayer(uint64_t max_records_per_key)
      : max_records_per_key_(max_records_per_key) {}

  // Takes each `line` of the key log callback of `session`, which is how OpenSSL exports secrets.
  void RecordSecret(const SSL* session, std::string_view line);
  // Takes over from `session`, which has just finished its handshake, has sent no ticket, and must
  // not be used again. Returns false, and leaves the records to it, for any other version of TLS,
  // cipher or record size.
  bool TryStart(const SSL* session);
  bool is_started() const { return suite_ != nullptr; }

  // These two append records to `output`. They append nothing after an alert.
  void EncryptData(std::string_view plaintext, ByteBuffer& output);
  // Sends the alert for the error of DecryptRecords, or else close_notify.
  void EncryptAlert(ByteBuffer& output);

  // Consumes all of `input`, and appends the data of its complete records to `plaintext`. Returns
  // absl::StatusCode::kOutOfRange after close_notify. Any error is final.
  absl::Status DecryptRecords(std::string_view input, ByteBuffer& plaintext);
  // As DecryptRecords if `input` is exactly one authentic record of data. Otherwise changes nothing
  // and returns false.
  bool TryDecryptData(std::string_view input, ByteBuffer& plaintext);

 private:
  struct Suite;
  struct Direction {
    ~Direction();  // Erases the arrays.

    uint64_t sequence = 0;  // Of the next record with this key. No value is sent twice.
    std::array<uint8_t, 12> iv{};
    std::array<uint8_t, 32> key{};
    std::array<uint8_t, 48> secret{};
    uint8_t secret_bytes = 0;
  };

  void DeriveKey(Direction& direction) const;
  void UpdateKey(Direction& direction) const;
  // Returns this thread's context, ready for the body of the next record of `direction`.
  EVP_CIPHER_CTX* StartRecord(const Direction& direction, const char* header) const;
  void EncryptRecord(uint8_t type, std::string_view content, ByteBuffer& output);
  // Decrypts the complete `record` into `space`, which holds as many bytes. Returns the content and
  // its type, without the padding, or nothing if `record` is not authentic.
  std::string_view DecryptRecord(std::string_view record, char* space) const;
  void HandleRecord(std::string_view record, ByteBuffer& plaintext);
  void HandleAlert(std::string_view content);
  void HandleHandshake(std::string_view content);
  void FailInput(uint8_t alert, std::string_view message);

  const Suite* suite_ = nullptr;
  uint64_t max_records_per_key_ = kMaxRecordsPerKey;
  Direction send_;
  Direction receive_;
  absl::Status input_status_;
  ByteBuffer partial_record_;
  ByteBuffer partial_message_;   // Of the handshake protocol.
  size_t key_update_count_ = 0;  // In the current DecryptRecords.
  uint8_t alert_ = 0;            // close_notify, until the input fails.
  bool is_server_ = false;
  bool is_key_update_due_ = false;
  bool has_sent_alert_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_TLS_RECORD_LAYER_H_
