// Rereads the password files of a server at each SIGHUP. See journal/password-rotation.md.
#ifndef PAIRKV_CLI_PASSWORD_RELOADER_H_
#define PAIRKV_CLI_PASSWORD_RELOADER_H_

#include <atomic>
#include <thread>

#include "cluster/security_options.h"

namespace pairkv {

class PasswordReloader {
 public:
  // Must be called before the process starts any thread.
  static void BlockReloadSignal();

  // A reload changes `credentials` and all of their copies, on `loop`. Invalid files change
  // nothing.
  PasswordReloader(EventLoop& loop, SecurityOptions options, Credentials credentials);
  ~PasswordReloader();

 private:
  void WaitForSignals();

  EventLoop& loop_;
  const SecurityOptions options_;
  const Credentials credentials_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;  // Reads the files, which may block.
};

}  // namespace pairkv

#endif  // PAIRKV_CLI_PASSWORD_RELOADER_H_
