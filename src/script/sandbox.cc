#include "script/sandbox.h"

#include <algorithm>
#include <cstring>
#include <ctime>

#include "common/check.h"

namespace pairkv::script {
namespace {

// One instruction may copy, compare or parse a string of kMaxAllocationBytes, which no hook of Lua
// reports. So the CPU time has a limit too, far above that of kMaxStepCount ordinary steps. It is
// checked this often, and costs the same error as the step count.
constexpr int kInstructionsPerCheck = 16;
constexpr uint64_t kStepsPerCheck = 128;
constexpr std::chrono::microseconds kMinMeasuredTime{50};
constexpr std::chrono::microseconds kCpuCheckInterval{500};
constexpr std::chrono::milliseconds kMaxCpuTime{10};

constexpr std::string_view kStepLimitError =
    "ERR script exceeded the limit of 400000 steps or 10 ms of CPU time";
constexpr std::string_view kMemoryLimitError =
    "ERR script exceeded the memory limit of 8 MiB in total or 1 MiB for one string or table";

std::chrono::nanoseconds ReadSystemClock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

size_t AlignSize(size_t byte_count) { return (byte_count + 7) & ~size_t{7}; }

}  // namespace

Sandbox::Sandbox() : heap_(new char[kMaxHeapBytes]), top_(heap_.get()) {
  const lua_Alloc allocate = [](void* sandbox, void* block, size_t old_bytes, size_t new_bytes) {
    return static_cast<void*>(static_cast<Sandbox*>(sandbox)->Reallocate(static_cast<char*>(block),
                                                                         old_bytes, new_bytes));
  };
  const lua_Hook count_instructions = [](lua_State* /*state*/, lua_Debug* /*event*/) {
    current_->step_count_ += kInstructionsPerCheck;
    current_->CheckLimits();
  };
  next_check_step_count_ = UINT64_MAX;
  state_ = lua_newstate(allocate, this);
  lua_gc(state_, LUA_GCSTOP, 0);
  lua_sethook(state_, count_instructions, LUA_MASKCOUNT, kInstructionsPerCheck);
  lua_atpanic(state_, [](lua_State* /*state*/) -> int {
    current_->Abort("ERR script caused a Lua error outside of its body");
  });
}

bool Sandbox::Execute(absl::FunctionRef<void(lua_State*)> function) {
  PAIRKV_CHECK(current_ == nullptr, "a script is already running on this thread");
  current_ = this;
  step_count_ = 0;
  next_check_step_count_ = kStepsPerCheck;
  const auto start_cpu_time = ReadSystemClock(CLOCK_THREAD_CPUTIME_ID);
  const auto start_time = ReadSystemClock(CLOCK_MONOTONIC);
  next_cpu_check_time_ = start_time + kCpuCheckInterval;
  cpu_deadline_.reset();
  abort_message_ = {};
  if (setjmp(abort_target_) == 0) function(state_);
  current_ = nullptr;
  const bool is_short = ReadSystemClock(CLOCK_MONOTONIC) - start_time < kMinMeasuredTime;
  cpu_time_ =
      (is_short ? start_cpu_time : ReadSystemClock(CLOCK_THREAD_CPUTIME_ID)) - start_cpu_time;
  return abort_message_.empty();
}

void Sandbox::Abort(std::string_view message) {
  abort_message_ = message;
  std::longjmp(abort_target_, 1);
}

void Sandbox::RestoreImage(std::string_view image) {
  top_ = std::copy(image.begin(), image.end(), heap_.get());
}

void Sandbox::CheckLimits() {
  if (step_count_ > kMaxStepCount || IsPastCpuDeadline()) {
    step_count_ = kMaxStepCount;
    Abort(kStepLimitError);
  }
  next_check_step_count_ = step_count_ + kStepsPerCheck;
}

bool Sandbox::IsPastCpuDeadline() {
  const auto now = ReadSystemClock(CLOCK_MONOTONIC);
  if (now < next_cpu_check_time_) return false;
  next_cpu_check_time_ = now + kCpuCheckInterval;
  const auto cpu_time = ReadSystemClock(CLOCK_THREAD_CPUTIME_ID);
  if (!cpu_deadline_) cpu_deadline_ = cpu_time + kMaxCpuTime;
  return cpu_time > *cpu_deadline_;
}

char* Sandbox::Reallocate(char* block, size_t old_bytes, size_t new_bytes) {
  const bool is_last = block != nullptr && block + AlignSize(old_bytes) == top_;
  if (new_bytes <= old_bytes) {
    if (is_last) top_ = block + AlignSize(new_bytes);
    return new_bytes == 0 ? nullptr : block;
  }
  char* const start = is_last ? block : top_;
  if (new_bytes > kMaxAllocationBytes || GetOffset(start) + new_bytes > kMaxHeapBytes) {
    Abort(kMemoryLimitError);
  }
  ChargeBytes(new_bytes);
  top_ = start + AlignSize(new_bytes);
  if (!is_last && old_bytes != 0) std::memcpy(start, block, old_bytes);
  return start;
}

std::string_view Sandbox::CopyString(std::string_view bytes) {
  if (bytes.empty()) return "";
  char* const copy = Reallocate(nullptr, 0, bytes.size());
  std::memcpy(copy, bytes.data(), bytes.size());
  return {copy, bytes.size()};
}

void HeapString::Append(std::string_view bytes) {
  if (bytes.empty()) return;
  if (bytes.size() > capacity_ - size_) {
    const size_t capacity =
        std::max(size_ + bytes.size(), std::min(2 * capacity_ + 64, kMaxAllocationBytes));
    bytes_ = Sandbox::GetCurrent().Reallocate(bytes_, capacity_, capacity);
    capacity_ = capacity;
  }
  std::memcpy(bytes_ + size_, bytes.data(), bytes.size());
  size_ += bytes.size();
}

}  // namespace pairkv::script
