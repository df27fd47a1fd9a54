#ifndef PAIRKV_CHAOS_RUN_PROGRAM_H_
#define PAIRKV_CHAOS_RUN_PROGRAM_H_

#include <string>
#include <vector>

#include "absl/status/status.h"

namespace pairkv {

// Runs `arguments` without a shell until it exits. All its output goes to standard error.
absl::Status RunProgram(std::vector<std::string> arguments);

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_RUN_PROGRAM_H_
