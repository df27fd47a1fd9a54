// Redis's glob patterns. fnmatch(3) does not fit, because keys may contain NUL bytes.
#ifndef PAIRKV_COMMANDS_GLOB_H_
#define PAIRKV_COMMANDS_GLOB_H_

#include <cstdint>
#include <string_view>
#include <vector>

namespace pairkv::commands {

// Supports *, ?, [abc], [^a-c] and \x. It is a bit-parallel automaton, because backtracking takes
// pattern.size() * text.size() steps, which stalls the event loop for a page of long keys.
class GlobPattern {
 public:
  explicit GlobPattern(std::string_view pattern);

  // Takes at most text.size() * (pattern.size() / 64 + 1) steps.
  bool Matches(std::string_view text) const;

 private:
  // Bit i of a set of states means that the first i elements other than '*' have matched.
  size_t word_count_;
  size_t final_state_ = 0;
  std::vector<uint64_t> star_states_;     // The states that any byte keeps.
  std::vector<uint64_t> entered_states_;  // For each byte, the states that it may enter.
};

}  // namespace pairkv::commands

#endif  // PAIRKV_COMMANDS_GLOB_H_
