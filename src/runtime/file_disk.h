// The real Disk.
#ifndef PAIRKV_RUNTIME_FILE_DISK_H_
#define PAIRKV_RUNTIME_FILE_DISK_H_

#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/event_loop.h"
#include "runtime/poller.h"

namespace pairkv {

// Implements EventLoop::OpenDisk. Writes use a thread if `use_io_uring` is false, or if the
// system refuses io_uring or O_DIRECT.
absl::StatusOr<std::unique_ptr<Disk>> OpenFileDisk(EventLoop& loop, Poller& poller,
                                                   const std::string& directory, bool use_io_uring);

}  // namespace pairkv

#endif  // PAIRKV_RUNTIME_FILE_DISK_H_
