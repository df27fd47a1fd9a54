// A RESP server and its client, on one event loop.
#ifndef PAIRKV_CLI_FRONT_END_H_
#define PAIRKV_CLI_FRONT_END_H_

#include <memory>

#include "client/client_core.h"
#include "monitoring/metrics.h"
#include "resp/resp_server.h"

namespace pairkv {

struct FrontEndFlags {
  RespOptions resp;  // An empty listen_address turns the front end off.
  uint32_t token_retention_seconds = 600;
};

struct FrontEnd {
  std::unique_ptr<ClientCore> client;
  std::unique_ptr<RespServer> server;  // Destroyed first.
  bool is_stopping = false;

  void AddMetrics(MetricSet& metrics) const;
};

// Sets the password and the token retention of `client_options` itself.
absl::StatusOr<FrontEnd> StartFrontEnd(Runtime& runtime, const FrontEndFlags& flags,
                                       const Credentials& credentials,
                                       ClientCoreOptions client_options,
                                       RespMembership membership = {});

}  // namespace pairkv

#endif  // PAIRKV_CLI_FRONT_END_H_
