#include "cli/front_end.h"

#include "cluster/status_macros.h"

namespace pairkv {

void FrontEnd::AddMetrics(MetricSet& metrics) const {
  if (server == nullptr) return;
  metrics.Add("resp_connections", "Open RESP connections",
              static_cast<double>(server->GetConnectionCount()));
}

absl::StatusOr<FrontEnd> StartFrontEnd(Runtime& runtime, const FrontEndFlags& flags,
                                       const Credentials& credentials,
                                       ClientCoreOptions client_options,
                                       RespMembership membership) {
  if (flags.resp.listen_address.empty()) return FrontEnd{};
  client_options.password = credentials.application_password;
  client_options.token_retention = std::chrono::seconds(flags.token_retention_seconds);
  auto client = ClientCore::Create(runtime, std::move(client_options));
  RespOptions options = flags.resp;
  options.credentials = credentials;
  PAIRKV_TRY_VALUE(server,
                   RespServer::Start(runtime, *client, std::move(options), std::move(membership)));
  return FrontEnd{std::move(client), std::move(server)};
}

}  // namespace pairkv
