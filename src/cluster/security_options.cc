#include "cluster/security_options.h"

#include <fmt/core.h>

#include <algorithm>
#include <asio/ip/address.hpp>

#include "absl/strings/strip.h"
#include "cluster/files.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

bool AreAllOrNoneEmpty(const std::string& first, const std::string& second,
                       const std::string& third) {
  return first.empty() == second.empty() && second.empty() == third.empty();
}

bool HaveCommonValue(const std::vector<Password>& passwords) {
  for (auto first = passwords.begin(); first != passwords.end(); ++first) {
    for (const std::string& value : first->values()) {
      const auto matches = [&](const Password& other) { return other.MatchesValue(value); };
      if (std::any_of(first + 1, passwords.end(), matches)) return true;
    }
  }
  return false;
}

}  // namespace

std::string GetAddressHost(const std::string& address) {
  std::string host = address.substr(0, address.rfind(':'));
  if (host.starts_with('[') && host.ends_with(']')) return host.substr(1, host.size() - 2);
  return host;
}

bool IsLoopbackHost(const std::string& host) {
  asio::error_code error;
  const asio::ip::address address = asio::ip::make_address(host, error);
  return error ? host == "localhost" : address.is_loopback();
}

absl::StatusOr<Credentials> LoadCredentials(const SecurityOptions& options,
                                            const std::vector<std::string>& listen_addresses) {
  if (!AreAllOrNoneEmpty(options.application_password_file, options.admin_password_file,
                         options.cluster_password_file)) {
    return absl::InvalidArgumentError(
        "--application-password-file, --admin-password-file and --cluster-password-file must be "
        "given together");
  }
  if (!AreAllOrNoneEmpty(options.tls.ca_file, options.tls.certificate_file, options.tls.key_file)) {
    return absl::InvalidArgumentError(
        "--tls-ca-file, --tls-certificate-file and --tls-key-file must be given together");
  }
  return LoadGatewayCredentials(options, listen_addresses);
}

absl::StatusOr<Credentials> LoadGatewayCredentials(
    const SecurityOptions& options, const std::vector<std::string>& listen_addresses) {
  PAIRKV_TRY_VALUE(application, ReadPasswordFile(options.application_password_file));
  PAIRKV_TRY_VALUE(admin, ReadPasswordFile(options.admin_password_file));
  PAIRKV_TRY_VALUE(cluster, ReadPasswordFile(options.cluster_password_file));
  PAIRKV_TRY_VALUE(metrics, ReadPasswordFile(options.metrics_password_file));
  const Credentials credentials{application, admin, cluster, metrics};
  if (application.empty() && !(credentials.empty() && metrics.empty())) {
    return absl::InvalidArgumentError(
        "--application-password-file is required with any other password");
  }
  if (HaveCommonValue({application, admin, cluster, metrics})) {
    return absl::InvalidArgumentError(
        "the application, admin, cluster and metrics passwords must differ, because a password "
        "grants the highest role that it matches");
  }
  const bool is_secure = !credentials.empty() && !options.tls.certificate_file.empty();
  if (is_secure || options.allow_insecure) return credentials;
  for (const std::string& address : listen_addresses) {
    if (address.empty() || IsLoopbackHost(GetAddressHost(address))) continue;
    return absl::FailedPreconditionError(fmt::format(
        "refusing to listen on {} without {}: it is not a loopback address. Give the password "
        "files and the TLS files, or --allow-insecure on an isolated network",
        address, credentials.empty() ? "passwords" : "TLS"));
  }
  return credentials;
}

absl::Status CheckEtcdIsEncrypted(const SecurityOptions& options,
                                  const std::vector<std::string>& endpoints) {
  // With a CA file, CreateEtcdStore refuses "http://".
  if (options.allow_insecure || !options.tls.ca_file.empty()) return absl::OkStatus();
  for (const std::string& endpoint : endpoints) {
    const std::string address(absl::StripPrefix(endpoint, "http://"));
    if (endpoint.starts_with("https://") || IsLoopbackHost(GetAddressHost(address))) continue;
    return absl::FailedPreconditionError(
        fmt::format("refusing to use etcd at {} without TLS: it is not a loopback address. Give "
                    "the TLS files, or --allow-insecure on an isolated network",
                    endpoint));
  }
  return absl::OkStatus();
}

}  // namespace pairkv
