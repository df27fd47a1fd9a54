// Preloaded into a node: each write of its log takes 50 ms while the file $SLOW_DISK_FLAG exists.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int descriptor, const void* bytes, size_t byte_count, off_t offset) {
  if ((fcntl(descriptor, F_GETFL) & O_DSYNC) != 0 && access(getenv("SLOW_DISK_FLAG"), F_OK) == 0) {
    usleep(50000);
  }
  return syscall(SYS_pwrite64, descriptor, bytes, byte_count, offset);
}
