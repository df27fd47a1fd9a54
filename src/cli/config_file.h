// Configuration files: lines of "name = value", where a name is a long flag without its dashes.
#ifndef PAIRKV_CLI_CONFIG_FILE_H_
#define PAIRKV_CLI_CONFIG_FILE_H_

#include <CLI/CLI.hpp>

namespace pairkv {

// Adds --config to `command`. It must be the first option, so that the file is read before the
// others are converted and checked. A flag on the command line overrides the file.
void AddConfigFileOption(CLI::App& command);

}  // namespace pairkv

#endif  // PAIRKV_CLI_CONFIG_FILE_H_
