#include <gmock/gmock.h>

#include "tests/unit/runtime/loop_fixture.h"
#include "tests/unit/runtime/test_certificate.h"

namespace pairkv {
namespace {

using testing::HasSubstr;

class TlsTest : public LoopFixture {
 protected:
  // Returns the errors of the client and of the server, which must not receive the request.
  std::string GetFailure(const TlsOptions& options, const std::string& host) {
    loop_ = EventLoop::Create({.tls = options, .use_in_process_connections = false}).value();
    const std::string port = ReservePort();
    RecordingPeer client;
    RecordingPeer server;
    const auto listener = loop_->Listen(
        "127.0.0.1:" + port, [&](auto connection) { server.Attach(std::move(connection)); });
    client.Attach(loop_->Connect(host + ":" + port));
    client.Send("GET / HTTP/1.1\r\n\r\n");
    EXPECT_TRUE(RunUntil([&] { return server.close_reason.has_value(); }));
    EXPECT_EQ(server.received, "");
    server.connection.reset();
    EXPECT_TRUE(RunUntil([&] { return client.close_reason.has_value(); }));
    return client.close_reason.value().ToString() + server.close_reason.value().ToString();
  }

  TlsOptions options_ = WriteCertificate(directory_ + "/a", "DNS:other.invalid,IP:127.0.0.2");
};

TEST_F(TlsTest, RefusesAWrongName) {
  EXPECT_THAT(GetFailure(options_, "localhost"), HasSubstr("hostname mismatch"));
  EXPECT_THAT(GetFailure(options_, "127.0.0.1"), HasSubstr("IP address mismatch"));
}

TEST_F(TlsTest, RefusesAWrongCertificateAuthority) {
  TlsOptions options = WriteCertificate(directory_ + "/b", "IP:127.0.0.1");
  options.ca_file = options_.ca_file;
  EXPECT_THAT(GetFailure(options, "127.0.0.1"), HasSubstr("certificate verify failed"));
}

TEST_F(TlsTest, RefusesPlaintext) {
  options_.ca_file.clear();
  EXPECT_THAT(GetFailure(options_, "127.0.0.1"), HasSubstr("TLS: http request"));
}

TEST_F(TlsTest, RefusesUnusableFiles) {
  const std::string other = WriteCertificate(directory_ + "/b", "IP:127.0.0.1").key_file;
  for (const TlsOptions& options :
       {TlsOptions{.ca_file = directory_ + "/absent"}, TlsOptions{.key_file = other},
        TlsOptions{"", options_.certificate_file, other}}) {
    EXPECT_TRUE(absl::IsInvalidArgument(EventLoop::Create({.tls = options}).status()));
  }
}

}  // namespace
}  // namespace pairkv
