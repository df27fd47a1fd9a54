#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include "tests/unit/runtime/loop_fixture.h"
#include "tests/unit/runtime/test_certificate.h"

namespace pairkv {
namespace {

using testing::HasSubstr;

// The client is a plain connection that carries the records of `session_`.
class TlsLimitsTest : public LoopFixture {
 protected:
  void SetUp() override {
    TlsOptions options = WriteCertificate(directory_ + "/a", "IP:127.0.0.1");
    options.ca_file.clear();
    loop_ = EventLoop::Create({.tls = options, .use_in_process_connections = false}).value();
    const std::string address = "127.0.0.1:" + ReservePort();
    listener_ =
        loop_->Listen(address, [&](auto connection) { server_.Attach(std::move(connection)); })
            .value();
    client_.Attach(loop_->Connect(address));
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  }

  void SendRecords() {
    std::string records(BIO_ctrl_pending(SSL_get_wbio(session_.get())), '\0');
    BIO_read(SSL_get_wbio(session_.get()), records.data(), static_cast<int>(records.size()));
    client_.Send(records);
  }

  bool ContinueHandshake() {
    const std::string records = std::exchange(client_.received, {});
    BIO_write(SSL_get_rbio(session_.get()), records.data(), static_cast<int>(records.size()));
    const bool is_finished = SSL_connect(session_.get()) == 1;
    SendRecords();
    return is_finished;
  }

  void SendKeyUpdatesAndOneByte(int update_count) {
    for (int index = 0; index < update_count; ++index) {
      ASSERT_EQ(SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
      ASSERT_EQ(SSL_do_handshake(session_.get()), 1);
    }
    ASSERT_EQ(SSL_write(session_.get(), "x", 1), 1);
    SendRecords();
    const size_t old_bytes = server_.received.size();
    ASSERT_TRUE(
        RunUntil([&] { return server_.close_reason || server_.received.size() > old_bytes; }));
  }

  std::string GetCloseReason() const {
    return server_.close_reason.value_or(absl::OkStatus()).ToString();
  }

  RecordingPeer client_;
  RecordingPeer server_;
  std::unique_ptr<Listener> listener_;
  std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(TLS_method()), &SSL_CTX_free};
  std::shared_ptr<SSL> session_{SSL_new(context_.get()), &SSL_free};
};

TEST_F(TlsLimitsTest, AcceptsOccasionalKeyUpdatesButNoBurst) {
  ASSERT_TRUE(RunUntil([&] { return ContinueHandshake(); }));
  for (int round = 0; round < 50; ++round) SendKeyUpdatesAndOneByte(1);
  SendKeyUpdatesAndOneByte(1000);
  EXPECT_EQ(server_.received.size(), 50);
  EXPECT_THAT(GetCloseReason(), HasSubstr("key updates"));
}

TEST_F(TlsLimitsTest, RefusesALargeClientHelloByItsHeader) {
  client_.Send(std::string("\x16\x03\x01\x00\x04\x01\x01\x00\x00", 9));
  ASSERT_TRUE(RunUntil([&] { return server_.close_reason.has_value(); }));
  EXPECT_THAT(GetCloseReason(), HasSubstr("ClientHello of 65536 bytes"));
}

}  // namespace
}  // namespace pairkv
