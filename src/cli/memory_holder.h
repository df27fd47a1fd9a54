// Lets the connections of a process that dies close at once. Linux frees the memory of a process
// before it closes its files, which takes 5 ms per GB in huge pages, and 170 ms in small ones. See
// journal/large-nodes.md.
#ifndef PAIRKV_CLI_MEMORY_HOLDER_H_
#define PAIRKV_CLI_MEMORY_HOLDER_H_

#include "absl/status/status.h"

namespace pairkv {

// Starts a child process that shares the address space, and exits after the files of this process
// have closed. The child inherits the open files, so call this before any socket is opened. It does
// nothing in a build with a sanitizer.
absl::Status StartMemoryHolder();

}  // namespace pairkv

#endif  // PAIRKV_CLI_MEMORY_HOLDER_H_
