#include "cli/password_reloader.h"

#include <spdlog/spdlog.h>

#include <csignal>

namespace pairkv {
namespace {

sigset_t MakeReloadSignalSet() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  return signals;
}

void ApplyCredentials(const absl::StatusOr<Credentials>& loaded, Credentials& credentials,
                      Counters& counters) {
  if (!loaded.ok()) {
    counters.Increment("password_reload_failures");
    spdlog::error("keeping the current passwords: {}", std::string(loaded.status().message()));
    return;
  }
  credentials.ReplacePasswords(*loaded);
  counters.Increment("password_reloads");
  spdlog::info("reloaded the password files");
}

}  // namespace

void PasswordReloader::BlockReloadSignal() {
  const sigset_t signals = MakeReloadSignalSet();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

PasswordReloader::PasswordReloader(EventLoop& loop, SecurityOptions options,
                                   Credentials credentials)
    : loop_(loop),
      options_(std::move(options)),
      credentials_(std::move(credentials)),
      thread_([this] { WaitForSignals(); }) {}

PasswordReloader::~PasswordReloader() {
  is_stopping_ = true;
  pthread_kill(thread_.native_handle(), SIGHUP);
  thread_.join();
}

void PasswordReloader::WaitForSignals() {
  const sigset_t signals = MakeReloadSignalSet();
  for (int signal_number = 0; sigwait(&signals, &signal_number) == 0 && !is_stopping_;) {
    // The paths are those of the start, so a process with passwords cannot lose them.
    loop_.Post([&loop = loop_, credentials = credentials_,
                loaded = LoadGatewayCredentials(options_, {})]() mutable {
      ApplyCredentials(loaded, credentials, loop.counters());
    });
  }
}

}  // namespace pairkv
