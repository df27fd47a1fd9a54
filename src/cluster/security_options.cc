#include "cluster/security_options.h"

#include <fmt/core.h>

#include <algorithm>
#include <asio/ip/address.hpp>

#include "cluster/files.h"
#include "cluster/status_macros.h"

namespace pairkv {
namespace {

bool AreAllOrNoneEmpty(const std::string& first, const std::string& second,
                       const std::string& third) {
  return first.empty() == second.empty() && second.empty() == third.empty();
}

bool HaveCommonValue(const Password& first, const Password& second) {
  return std::ranges::any_of(first.values(),
                             [&](const auto& value) { return second.MatchesValue(value); });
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
  const Credentials credentials{application, admin, cluster};
  if (!credentials.empty()) {
    if (application.empty())
      return absl::InvalidArgumentError(
          "--application-password-file is required with any other password");
    if (!HaveCommonValue(application, admin) && !HaveCommonValue(application, cluster) &&
        !HaveCommonValue(admin, cluster)) {
      return credentials;
    }
    return absl::InvalidArgumentError(
        "the application, admin and cluster passwords must differ, because a password grants the "
        "highest role that it matches");
  }
  for (const std::string& address : listen_addresses) {
    if (options.allow_insecure || address.empty() || IsLoopbackHost(GetAddressHost(address))) {
      continue;
    }
    return absl::FailedPreconditionError(
        fmt::format("refusing to listen on {} without passwords: it is not a loopback address. "
                    "Give the password files, or --allow-insecure on an isolated network",
                    address));
  }
  return credentials;
}

}  // namespace pairkv
