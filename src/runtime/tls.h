// TLS as a layer over another Connection.
#ifndef PAIRKV_RUNTIME_TLS_H_
#define PAIRKV_RUNTIME_TLS_H_

#include <openssl/types.h>

#include <memory>
#include <string>

#include "runtime/buffered_connection.h"
#include "runtime/event_loop.h"

namespace pairkv {

// Makes a verification with `parameters` require a certificate for `host`, which is a name or an IP
// address. Returns false if it is neither.
[[nodiscard]] bool RequireCertificateHost(X509_VERIFY_PARAM* parameters, const std::string& host);

class TlsLayer {
 public:
  static absl::StatusOr<TlsLayer> Create(const TlsOptions& options);

  // Both return `transport` itself if TlsOptions leaves that direction in plaintext.
  std::unique_ptr<Connection> WrapOutgoing(ConnectionContext& connections,
                                           std::unique_ptr<Connection> transport,
                                           const std::string& host) const;
  std::unique_ptr<Connection> WrapAccepted(ConnectionContext& connections,
                                           std::unique_ptr<Connection> transport) const;
  // Continues the TLS session of `detached`, if it has one.
  static std::unique_ptr<Connection> WrapAttached(ConnectionContext& connections,
                                                  std::unique_ptr<Connection> transport,
                                                  DetachedConnection& detached);

 private:
  std::shared_ptr<SSL_CTX> context_;
  bool encrypts_outgoing_ = false;
  bool encrypts_accepted_ = false;
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_TLS_H_
