// Splits a client's byte stream into commands. It knows nothing about their meaning.
#ifndef PAIRKV_RESP_COMMAND_PARSER_H_
#define PAIRKV_RESP_COMMAND_PARSER_H_

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "commands/command.h"

namespace pairkv::resp {

using commands::Arguments;

// Keeps its state between calls, so that a large command is scanned once.
class CommandParser {
 public:
  enum class Event : uint8_t {
    kIncomplete,  // More input is needed.
    kCommand,     // See arguments().
    kOversized,   // See error(). Reported at the header; the rest of the command is discarded.
    kMalformed,   // See error(). The stream cannot be parsed any further.
  };

  using DiscardCallback = absl::AnyInvocable<void(std::string_view command_name)>;

  // `on_discard` runs for each discarded command as soon as its name is known, which may be before
  // or after its kOversized.
  explicit CommandParser(DiscardCallback on_discard = [](std::string_view /*command_name*/) {})
      : on_discard_(std::move(on_discard)) {}

  // Removes from `input` what it has consumed. Unless `is_authenticated`, only short commands are
  // accepted, and a longer one is kMalformed.
  Event Parse(std::string_view& input, bool is_authenticated);

  // While `discards_all` is set, every command is kOversized.
  void set_discards_all(bool discards_all) { discards_all_ = discards_all; }
  // Discards the command that has partly arrived. Returns false if there is none, or if it has been
  // reported already.
  bool DiscardIncompleteCommand();

  // Valid until the next Parse. The caller may move from the strings.
  Arguments& arguments() { return arguments_; }
  const std::string& error() const { return error_; }
  size_t GetBufferedBytes() const;
  // Whether the name of the current command has arrived.
  bool has_name() const { return has_name_; }
  bool is_inside_command() const { return state_ != State::kCommandStart; }

 private:
  enum class State : uint8_t { kCommandStart, kBulkHeader, kBulkBody, kBulkEnd };

  // Each of these returns nullopt to continue in the next state.
  std::optional<Event> ParseArrayHeader(std::string_view& input, bool is_authenticated);
  std::optional<Event> ParseBulkHeader(std::string_view& input, bool is_authenticated);
  std::optional<Event> ParseBulkEnd(std::string_view& input);
  std::optional<Event> ParseInline(std::string_view& input, bool is_authenticated);
  void ParseBulkBody(std::string_view& input);
  Event Discard(std::string_view error);
  Event Fail(std::string_view reason);

  DiscardCallback on_discard_;
  State state_ = State::kCommandStart;
  bool discards_all_ = false;
  bool has_name_ = false;  // The first argument is complete.
  bool is_discarding_ = false;
  size_t remaining_argument_count_ = 0;
  size_t remaining_bulk_bytes_ = 0;
  size_t command_bytes_ = 0;
  Arguments arguments_;
  std::string error_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_COMMAND_PARSER_H_
