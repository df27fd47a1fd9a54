// Settings outside the command line: environment variables, and files with lines of "name = value",
// where a name is a long flag without its dashes.
#ifndef PAIRKV_CLI_CONFIG_FILE_H_
#define PAIRKV_CLI_CONFIG_FILE_H_

#include <CLI/CLI.hpp>

namespace pairkv {

// Adds --config to `command`, and reads each flag from PAIRKV_<FLAG> too. It must be the first
// option, so that both are read before the others are converted and checked. The command line
// overrides the environment, which overrides the file.
void AddConfigFileOption(CLI::App& command);

}  // namespace pairkv

#endif  // PAIRKV_CLI_CONFIG_FILE_H_
