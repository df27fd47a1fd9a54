// A Lua state whose whole memory is one block, with limits on its size and its work.
//
// The block is copied from an image before each script, so no script sees anything of an earlier
// one. No garbage is collected, and a script that exceeds a limit is left by longjmp, past every
// pcall and coroutine. So a function that Lua calls, or that calls Lua or ChargeSteps, must have no
// local variable with a destructor. See journal/lua-sandbox.md.
#ifndef PAIRKV_SCRIPT_SANDBOX_H_
#define PAIRKV_SCRIPT_SANDBOX_H_

#include <chrono>
#include <csetjmp>
#include <cstdint>
#include <lua5.1/lua.hpp>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"

namespace pairkv::script {

// A step is one Lua instruction, or about as much other work.
inline constexpr uint64_t kMaxStepCount = 400'000;
inline constexpr size_t kCopiedBytesPerStep = 64;
// All allocations of a script together, and any one of them.
inline constexpr size_t kMaxHeapBytes = size_t{8} << 20U;
inline constexpr size_t kMaxAllocationBytes = size_t{1} << 20U;

class Sandbox {
 public:
  Sandbox();

  // Only within Execute.
  static Sandbox& GetCurrent() { return *current_; }

  // Calls `function` with new limits. Returns false if it has ended in Abort; the state is then
  // invalid until RestoreImage.
  bool Execute(absl::FunctionRef<void(lua_State*)> function);
  // `message` is an error reply. It must outlive the call of Execute.
  [[noreturn]] void Abort(std::string_view message);
  std::string_view abort_message() const { return abort_message_; }

  // An image is valid only for the sandbox that saved it, because it contains addresses.
  std::string SaveImage() const { return {heap_.get(), top_}; }
  void RestoreImage(std::string_view image);

  void ChargeSteps(uint64_t step_count) {
    step_count_ += step_count;
    if (step_count_ >= next_check_step_count_) [[unlikely]] {
      CheckLimits();
    }
  }
  void ChargeBytes(size_t byte_count) { ChargeSteps(1 + byte_count / kCopiedBytesPerStep); }
  // These two are about the last call of Execute. The time is 0 if it was below 50 us.
  uint64_t step_count() const { return step_count_; }
  std::chrono::nanoseconds cpu_time() const { return cpu_time_; }

  // As lua_Alloc, but it never fails. The memory is valid until RestoreImage.
  char* Reallocate(char* block, size_t old_bytes, size_t new_bytes);
  std::string_view CopyString(std::string_view bytes);
  size_t GetOffset(const void* address) const {
    return static_cast<size_t>(static_cast<const char*>(address) - heap_.get());
  }
  size_t GetUsedBytes() const { return GetOffset(top_); }

 private:
  void CheckLimits();
  bool IsPastCpuDeadline();

  static inline constinit thread_local Sandbox* current_ = nullptr;

  const std::unique_ptr<char[]> heap_;  // Of kMaxHeapBytes. Untouched pages take no memory.
  char* top_;                           // The end of the last allocation, 8-byte aligned.
  lua_State* state_ = nullptr;          // At the start of `heap_`, in every image.

  uint64_t step_count_ = 0;
  uint64_t next_check_step_count_ = 0;
  std::chrono::nanoseconds cpu_time_{};
  std::chrono::nanoseconds next_cpu_check_time_{};  // Monotonic. A CPU time costs a system call.
  // Set at the first such check, so that one pause of a virtual machine cannot end a short script.
  std::optional<std::chrono::nanoseconds> cpu_deadline_;
  std::string_view abort_message_;
  std::jmp_buf abort_target_{};
};

inline void ChargeSteps(uint64_t step_count) { Sandbox::GetCurrent().ChargeSteps(step_count); }
inline void ChargeBytes(size_t byte_count) { Sandbox::GetCurrent().ChargeBytes(byte_count); }

// A growing string in the sandbox's heap. Unlike luaL_Buffer, it leaves the Lua stack alone.
class HeapString {
 public:
  void Append(std::string_view bytes);
  void Append(char byte) { Append({&byte, 1}); }
  std::string_view view() const { return {size_ == 0 ? "" : bytes_, size_}; }

 private:
  char* bytes_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_SANDBOX_H_
