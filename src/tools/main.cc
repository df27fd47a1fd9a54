// pairkv-tools, which `pairkv bench`, `pairkv chaos` and `pairkv check-history` execute.
#include <CLI/CLI.hpp>
#include <cstdlib>

#ifdef PAIRKV_MIMALLOC
#include <mimalloc.h>
#endif

#include "bench/bench_command.h"
#include "chaos/chaos_command.h"
#include "cluster/command_line.h"
#include "cluster/process.h"

int main(int argc, char** argv) {
#ifdef PAIRKV_MIMALLOC
  // For the heaps of later threads, whose TLB entries do not last from one wakeup to the next.
  mi_option_enable(mi_option_large_os_pages);
#endif
  const char* server_program = std::getenv(pairkv::kServerProgramVariable);
  pairkv::SetExecutablePath(server_program != nullptr ? server_program
                                                      : pairkv::FindProgram("pairkv"));
  return pairkv::RunCommandLine(argc, argv, [](CLI::App& app, int& exit_code) {
    pairkv::AddBenchCommand(app, exit_code);
    pairkv::AddChaosCommands(app, exit_code);
  });
}
