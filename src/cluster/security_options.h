// The password and TLS files of a server process, and the rule for listening beyond loopback.
#ifndef PAIRKV_CLUSTER_SECURITY_OPTIONS_H_
#define PAIRKV_CLUSTER_SECURITY_OPTIONS_H_

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "protocol/credentials.h"
#include "runtime/event_loop.h"

namespace pairkv {

struct SecurityOptions {
  std::string application_password_file;
  std::string admin_password_file;
  std::string cluster_password_file;
  std::string metrics_password_file;  // Optional.
  TlsOptions tls;
  // Allows listening beyond loopback without passwords or TLS, and a remote etcd without TLS. It
  // saves distributing secrets, and is off because anybody who can reach a port or read the traffic
  // then has every role. Turn it on only on an isolated network. See journal/operations.md.
  bool allow_insecure = false;
};

// Reads the password files. Fails unless all three or none are given, or if the TLS files are
// incomplete, or if one of `listen_addresses` is not on loopback and lacks passwords or TLS.
absl::StatusOr<Credentials> LoadCredentials(const SecurityOptions& options,
                                            const std::vector<std::string>& listen_addresses);
// The same for a gateway, which needs only the application's password, and no certificate.
absl::StatusOr<Credentials> LoadGatewayCredentials(
    const SecurityOptions& options, const std::vector<std::string>& listen_addresses);

// Fails if a controller would reach one of `endpoints` beyond loopback without TLS.
absl::Status CheckEtcdIsEncrypted(const SecurityOptions& options,
                                  const std::vector<std::string>& endpoints);

// Returns the host of "host:port", without the brackets of an IPv6 address.
std::string GetAddressHost(const std::string& address);
// True for "localhost", 127.0.0.0/8 and ::1. Other names are not resolved.
bool IsLoopbackHost(const std::string& host);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_SECURITY_OPTIONS_H_
