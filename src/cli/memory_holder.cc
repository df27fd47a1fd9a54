#include "cli/memory_holder.h"

#ifdef PAIRKV_MIMALLOC

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "cluster/system_memory.h"

namespace {

std::array<int, 2> exit_pipe;
alignas(16) std::array<char, size_t{64} << 10U> holder_stack;

// Shares the thread-local storage of its parent, so it makes only raw system calls.
int HoldMemory(void* /*argument*/) {
  syscall(SYS_prctl, PR_SET_NAME, pairkv::kMemoryHolderName);
  // A holder that was stopped together with its parent would keep the memory forever.
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGCONT);
  syscall(SYS_close, exit_pipe[1]);
  char byte = 0;
  syscall(SYS_read, exit_pipe[0], &byte, sizeof(byte));
  return 0;
}

}  // namespace

absl::Status pairkv::StartMemoryHolder() {
  if (pipe2(exit_pipe.data(), O_CLOEXEC) != 0) return absl::ErrnoToStatus(errno, "pipe2");
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const int result = clone(HoldMemory, holder_stack.end(), CLONE_VM | SIGCHLD, nullptr);
  absl::Status status = result < 0 ? absl::ErrnoToStatus(errno, "clone") : absl::OkStatus();
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return status;
}

#else

absl::Status pairkv::StartMemoryHolder() { return absl::OkStatus(); }

#endif  // PAIRKV_MIMALLOC
