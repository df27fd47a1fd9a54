// The back end for Valkey or Redis primaries, sharded by the client. See docs/benchmark.md.
#ifndef PAIRKV_BENCH_VALKEY_BACKEND_H_
#define PAIRKV_BENCH_VALKEY_BACKEND_H_

#include <memory>
#include <string>
#include <vector>

#include "bench/backend.h"
#include "runtime/runtime.h"

namespace pairkv::bench {

enum class ValkeyMode : uint8_t {
  // One pipelined connection to each shard; nothing waits for a disk or a replica.
  kAsynchronous,
  // One connection to each shard. It sends a batch at a time, and one with writes ends in WAITAOF.
  kSynced,
  // As kSynced, but reads have their own pipelined connection, so WAITAOF never delays them.
  kSyncedWrites,
};

struct ValkeyOptions {
  std::vector<std::string> addresses;  // Of the primaries.
  ValkeyMode mode = ValkeyMode::kAsynchronous;
};

// It only understands the transactions of ValueFormat and OperationExecutor, each in one shard.
// A version is the checksum at the start of a record.
std::unique_ptr<Backend> CreateValkeyBackend(Runtime& runtime, const ValkeyOptions& options);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_VALKEY_BACKEND_H_
