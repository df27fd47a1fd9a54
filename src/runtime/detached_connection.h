// An accepted connection on its way from one event loop to another. See Connection::Detach.
#ifndef PAIRKV_RUNTIME_DETACHED_CONNECTION_H_
#define PAIRKV_RUNTIME_DETACHED_CONNECTION_H_

#include <openssl/ssl.h>

#include <memory>

#include "common/byte_buffer.h"
#include "runtime/file_descriptor.h"

namespace pairkv {

struct DetachedConnection {
  FileDescriptor socket;
  ByteBuffer socket_input;  // Read from `socket`, and not consumed.
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_session{nullptr, &SSL_free};
  ByteBuffer decrypted_input;  // Precedes `socket_input`.
};

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_DETACHED_CONNECTION_H_
