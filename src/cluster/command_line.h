// The `main` function that the programs pairkv and pairkv-tools share.
#ifndef PAIRKV_CLUSTER_COMMAND_LINE_H_
#define PAIRKV_CLUSTER_COMMAND_LINE_H_

#include <string_view>

#include "absl/functional/function_ref.h"

namespace CLI {
class App;
}

namespace pairkv {

// The release, such as "0.2.0".
std::string_view GetProgramVersion();

// Runs the command in `argv`, and returns the exit code of the process. `add_commands` adds
// subcommands whose callbacks do the work and set `exit_code`.
int RunCommandLine(int argc, char** argv,
                   absl::FunctionRef<void(CLI::App& app, int& exit_code)> add_commands);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_COMMAND_LINE_H_
