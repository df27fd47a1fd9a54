// The progress lines of a long command, on stderr.
#ifndef PAIRKV_CLI_PROGRESS_PRINTER_H_
#define PAIRKV_CLI_PROGRESS_PRINTER_H_

#include <fmt/core.h>

#include <chrono>
#include <string>
#include <utility>

namespace pairkv {

class ProgressPrinter {
 public:
  explicit ProgressPrinter(bool is_quiet) : is_quiet_(is_quiet) {}

  double GetElapsedSeconds() const {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
  }

  template <typename... Arguments>
  void PrintLine(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    last_line_seconds_ = GetElapsedSeconds();
    if (is_quiet_) return;
    fmt::print(stderr, "{:5.1f} s  {}\n", last_line_seconds_,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  // As PrintLine, but only if a second has passed since the last line.
  template <typename... Arguments>
  void PrintLineIfDue(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (GetElapsedSeconds() < last_line_seconds_ + 1) return;
    PrintLine(format, std::forward<Arguments>(arguments)...);
  }

 private:
  bool is_quiet_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  double last_line_seconds_ = 0;
};

inline std::string FormatByteCount(uint64_t byte_count) {
  const bool is_small = byte_count < 1'000'000;
  return fmt::format("{:.1f} {}", static_cast<double>(byte_count) / (is_small ? 1e3 : 1e6),
                     is_small ? "kB" : "MB");
}

}  // namespace pairkv

#endif  // PAIRKV_CLI_PROGRESS_PRINTER_H_
