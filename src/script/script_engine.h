// Runs Lua scripts on a view of their declared keys, without changing any stored key.
#ifndef PAIRKV_SCRIPT_SCRIPT_ENGINE_H_
#define PAIRKV_SCRIPT_SCRIPT_ENGINE_H_

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "store/record.h"

namespace pairkv::script {

struct ScriptKey {
  std::string_view key;  // In stored form (protocol/keys.h). Not a token's.
  // Of type kNone if the key is absent or has expired. The `value` of a hash without `hash` is its
  // pairs as in store/encoded_hash.h, of any count.
  RecordView record;
  // Ends a script that adds this key or a field, or makes its value longer. kNone allows that.
  ErrorCode growth_error = ErrorCode::kNone;
  // If true, the key's mutations are one kPut, kPutHash or kDelete, which needs no previous value.
  bool needs_whole_value = false;
  // Converts ScriptInput::now_ms to the clock of the key's node, from which its TTL counts.
  int64_t clock_offset_ms = 0;
};

struct ScriptInput {
  std::string_view digest;  // Any hash of the body, which the caller has verified.
  // Only read if the engine has not cached `digest`. Empty if the caller does not have it.
  std::string_view body;
  // KEYS, in order. A key may repeat; then its first element counts and gets the mutations.
  std::span<const ScriptKey> keys;
  std::span<const std::string_view> arguments;  // ARGV.
  uint64_t now_ms = 0;                          // Unix time, for TTLs and TIME.
  uint64_t random_seed = 0;                     // Of math.random.
  bool is_read_only = false;                    // A write command is an error.
};

enum class ScriptStatus : uint8_t {
  kReturned,  // The caller applies the mutations. The reply is not an error.
  // The script raised or returned an error, did not compile or exceeded a limit. The reply is one
  // ScriptReplyType::kError, and there are no mutations.
  kFailed,
  kBodyMissing,  // Nothing ran. Call again with the body.
};

// Its views are valid until the engine's next call.
struct ScriptOutput {
  ScriptStatus status = ScriptStatus::kFailed;
  std::string_view reply;  // protocol/script_reply.h.
  // For each element of ScriptInput::keys, its encoded Mutations, or empty if it was not written.
  // Expiry times are absolute.
  std::span<const std::string_view> mutations;
  // The work that the call took, in steps of about 5 ns. A trade takes 200 to 1,000.
  uint64_t step_count = 0;
  // Of the same work, or 0 if it was short. Steps on long strings take far more than 5 ns. Unlike
  // the other fields, it differs between two calls with the same input.
  Duration cpu_time{};
};

// One serves all buckets of a node. It allocates its Lua heap at the first call.
class ScriptEngine {
 public:
  ScriptEngine();
  ~ScriptEngine();

  // `input` is within kMaxScriptKeyCount and kMaxScriptBytes. Returns within a few milliseconds.
  ScriptOutput RunScript(const ScriptInput& input);
  bool HasScript(std::string_view digest);
  // Compiles and caches `body`, unless `digest` is cached. Any later call may evict it.
  void LoadScript(std::string_view digest, std::string_view body);
  // Returns the error reply of a `body` that does not compile, or else an empty string.
  std::string CheckSyntax(std::string_view body);
  // Returns the CPU time of the calls of CheckSyntax since the last call of this or of RunScript.
  Duration TakeCpuTime();

 private:
  class Implementation;

  Implementation& GetImplementation();

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_SCRIPT_ENGINE_H_
