// TlsRecordLayer against OpenSSL's own records, in both roles.
#include "runtime/tls_record_layer.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <random>

#include "tests/unit/runtime/loop_fixture.h"
#include "tests/unit/runtime/test_certificate.h"

namespace pairkv {
namespace {

class TlsRecordLayerTest : public LoopFixture {
 protected:
  struct Setup {
    const char* suite = "TLS_AES_256_GCM_SHA384";
    bool is_server = true;
    int max_version = TLS1_3_VERSION;
    uint8_t max_fragment_code = 0;
  };

  // Returns the result of TryStart. A server as `peer_` then has tickets in its output.
  bool ConnectPeer(const Setup& setup) {
    const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), &SSL_CTX_free);
    SSL_CTX_use_certificate_chain_file(context.get(), files_.certificate_file.c_str());
    SSL_CTX_use_PrivateKey_file(context.get(), files_.key_file.c_str(), SSL_FILETYPE_PEM);
    SSL_CTX_set_ciphersuites(context.get(), setup.suite);
    SSL_CTX_set_max_proto_version(context.get(), setup.max_version);
    SSL_CTX_set_tlsext_max_fragment_length(context.get(), setup.max_fragment_code);
    SSL_CTX_set_keylog_callback(context.get(), [](const SSL* session, const char* line) {
      if (auto* layer = static_cast<TlsRecordLayer*>(SSL_get_app_data(session))) {
        layer->RecordSecret(session, line);
      }
    });
    const std::shared_ptr<SSL> session(SSL_new(context.get()), &SSL_free);
    peer_.reset(SSL_new(context.get()), &SSL_free);
    layer_ = TlsRecordLayer(/*max_records_per_key=*/7);
    SSL_set_app_data(session.get(), &layer_);
    SSL_set_num_tickets(session.get(), 0);
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_bio(session.get(), SSL_get_wbio(peer_.get()), SSL_get_rbio(peer_.get()));
    BIO_up_ref(SSL_get_wbio(peer_.get()));
    BIO_up_ref(SSL_get_rbio(peer_.get()));
    SSL_set_accept_state(setup.is_server ? session.get() : peer_.get());
    SSL_set_connect_state(setup.is_server ? peer_.get() : session.get());
    for (int round = 0; round < 4; ++round) {
      SSL_do_handshake(session.get());
      SSL_do_handshake(peer_.get());
    }
    EXPECT_TRUE(SSL_is_init_finished(session.get()) && SSL_is_init_finished(peer_.get()));
    return layer_.TryStart(session.get());
  }

  // Returns all the records that the peer has sent since the last call.
  std::string EncryptAtPeer(std::string_view data) {
    SSL_write(peer_.get(), data.data(), static_cast<int>(data.size()));
    std::string records(BIO_ctrl_pending(SSL_get_wbio(peer_.get())), '\0');
    BIO_read(SSL_get_wbio(peer_.get()), records.data(), static_cast<int>(records.size()));
    return records;
  }

  std::string DecryptAtPeer(std::string_view records) {
    BIO_write(SSL_get_rbio(peer_.get()), records.data(), static_cast<int>(records.size()));
    std::string data(records.size(), '\0');
    size_t total = 0;
    for (size_t count = 0; SSL_read_ex(peer_.get(), &data[total], data.size() - total, &count);) {
      total += count;
    }
    return data.substr(0, total);
  }

  std::string DrawBytes() {
    std::string bytes(1 + random_() % (random_() % 8 == 0 ? 40'000 : 100), '\0');
    for (char& byte : bytes) byte = static_cast<char>(random_() % 3);
    return bytes;
  }

  void ReceiveRandomData() {
    if (random_() % 4 == 0) SSL_key_update(peer_.get(), static_cast<int>(random_() % 2));
    SSL_set_block_padding(peer_.get(), random_() % 2 * 64);
    const std::string data = DrawBytes();
    const std::string records = EncryptAtPeer(data);
    ByteBuffer plaintext;
    for (std::string_view input = records; !input.empty();) {
      const std::string_view part = input.substr(0, 1 + random_() % (1U << random_() % 17));
      input.remove_prefix(part.size());
      if (random_() % 2 == 0 && layer_.TryDecryptData(part, plaintext)) continue;
      ASSERT_EQ(layer_.DecryptRecords(part, plaintext), absl::OkStatus());
    }
    ASSERT_EQ(plaintext.view(), data);
  }

  const TlsOptions files_ = WriteCertificate(directory_ + "/a", "IP:127.0.0.1");
  std::mt19937 random_{1};
  TlsRecordLayer layer_;
  std::shared_ptr<SSL> peer_;
};

TEST_F(TlsRecordLayerTest, ExchangesDataKeyUpdatesAndCloseNotifyWithOpenSsl) {
  for (const char* suite :
       {"TLS_AES_256_GCM_SHA384", "TLS_AES_128_GCM_SHA256", "TLS_CHACHA20_POLY1305_SHA256"}) {
    for (const bool is_server : {false, true}) {
      ASSERT_TRUE(ConnectPeer({suite, is_server}));
      ByteBuffer records;
      for (int round = 0; round < 100; ++round, records.Clear()) {
        ASSERT_NO_FATAL_FAILURE(ReceiveRandomData());
        const std::string data = DrawBytes();
        layer_.EncryptData(data, records);
        ASSERT_EQ(DecryptAtPeer(records.view()), data);
      }
      layer_.EncryptAlert(records);
      layer_.EncryptData("ignored", records);
      EXPECT_EQ(DecryptAtPeer(records.view()), "");
      EXPECT_EQ(SSL_shutdown(peer_.get()), 1);
      EXPECT_TRUE(absl::IsOutOfRange(layer_.DecryptRecords(EncryptAtPeer(""), records)));
    }
  }
}

TEST_F(TlsRecordLayerTest, UpdatesItsKeyAtTheLimitAndOnRequest) {
  ASSERT_TRUE(ConnectPeer({}));
  const auto count_records = [this] {
    ByteBuffer records;
    layer_.EncryptData("12345", records);  // As long as a key update.
    return records.size() / 27;
  };
  for (int index = 0; index < 7; ++index) EXPECT_EQ(count_records(), 1);
  EXPECT_EQ(count_records(), 2);
  EXPECT_EQ(count_records(), 1);
  SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED);
  ByteBuffer plaintext;
  EXPECT_TRUE(layer_.DecryptRecords(EncryptAtPeer("x"), plaintext).ok());
  EXPECT_EQ(count_records(), 2);
}

TEST_F(TlsRecordLayerTest, RefusesARecordWithAnyChangedByteForGood) {
  for (size_t index = 0; index < 5 + 4 + 1 + 16; ++index) {
    ASSERT_TRUE(ConnectPeer({}));
    const std::string record = EncryptAtPeer("data");
    std::string changed = record;
    changed.at(index) ^= 1;
    ByteBuffer plaintext;
    EXPECT_FALSE(layer_.TryDecryptData(changed, plaintext));
    EXPECT_TRUE(
        absl::IsUnavailable(layer_.DecryptRecords(changed + std::string(300, 0), plaintext)));
    EXPECT_FALSE(layer_.DecryptRecords(record, plaintext).ok());
    EXPECT_FALSE(layer_.TryDecryptData(record, plaintext));
    EXPECT_EQ(plaintext.view(), "");
  }
}

TEST_F(TlsRecordLayerTest, RefusesReplayedReorderedReflectedAndOversizedRecords) {
  for (size_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(ConnectPeer({}));
    const std::string first = EncryptAtPeer("first");
    const std::string second = EncryptAtPeer("second");
    ByteBuffer own;
    layer_.EncryptData("own", own);
    own.Clear();
    layer_.EncryptData("own", own);
    const std::array<std::string, 4> inputs = {first, EncryptAtPeer("third"),
                                               std::string(own.view()), "\x17\x03\x03\x40\x12"};
    ByteBuffer plaintext;
    EXPECT_TRUE(layer_.TryDecryptData(first, plaintext));
    EXPECT_TRUE(absl::IsUnavailable(layer_.DecryptRecords(inputs[index], plaintext))) << index;
    EXPECT_EQ(plaintext.view(), "first");
  }
}

TEST_F(TlsRecordLayerTest, LeavesOtherSessionsToOpenSsl) {
  EXPECT_FALSE(ConnectPeer({.max_version = TLS1_2_VERSION}));
  EXPECT_FALSE(ConnectPeer({.suite = "TLS_AES_128_CCM_SHA256"}));
  EXPECT_FALSE(ConnectPeer({.max_fragment_code = TLSEXT_max_fragment_length_512}));
}

}  // namespace
}  // namespace pairkv
