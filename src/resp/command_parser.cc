#include "resp/command_parser.h"

#include <algorithm>
#include <charconv>

#include "pairkv/operation.h"
#include "resp/errors.h"

namespace pairkv::resp {
namespace {

constexpr size_t kMaxHeaderBytes = 32;
constexpr size_t kMaxLengthDigitCount = 18;
constexpr size_t kMaxInlineBytes = size_t{64} << 10U;
// These two leave room for the name, the options and a TXN.RUN, which do not count as operations.
constexpr size_t kMaxArgumentCount = 2 * kMaxOperationCount + 8;
constexpr size_t kMaxCommandBytes = kMaxTransactionBytes + kMaxKeyBytes + 1024;
// A header beyond these two is taken for garbage rather than for an oversized command.
constexpr int64_t kMaxDiscardedBulkBytes = int64_t{512} << 20U;
constexpr int64_t kMaxDiscardedArgumentCount = int64_t{1} << 24U;
constexpr int64_t kMaxUnauthenticatedArgumentCount = 10;
constexpr size_t kMaxUnauthenticatedBytes = size_t{16} << 10U;
// Once this much of an argument has arrived, its whole length is allocated and counts as buffered.
constexpr size_t kMinReservedBytes = size_t{32} << 10U;
constexpr size_t kRetainedArgumentCapacity = 256;
// Longer than the name of any command.
constexpr size_t kMaxDiscardedNameBytes = 32;

struct Header {
  bool is_complete = false;
  std::optional<int64_t> length;  // nullopt if malformed.
};

// Consumes a line such as "$5\r\n" if it is complete. It has the form that ParseInteger accepts.
Header ParseHeader(std::string_view& input) {
  const bool is_negative = input.size() > 1 && input[1] == '-';
  const size_t first_index = is_negative ? 2 : 1;
  const size_t end_index = std::min(input.size(), first_index + kMaxLengthDigitCount);
  size_t index = first_index;
  int64_t length = 0;
  for (; index < end_index && input[index] >= '0' && input[index] <= '9'; ++index) {
    length = 10 * length + (input[index] - '0');
  }
  if (index + 2 > input.size() || input[index] != '\r' || input[index + 1] != '\n') [[unlikely]] {
    return {.is_complete = input.size() >= kMaxHeaderBytes || input.find('\n') != input.npos};
  }
  if (index == first_index || (input[first_index] == '0' && index > 2))
    return {.is_complete = true};
  input.remove_prefix(index + 2);
  return {.is_complete = true, .length = is_negative ? -length : length};
}

bool IsSpace(char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); }
bool IsQuote(char byte) { return byte == '"' || byte == '\''; }

// Consumes the text after a backslash inside double quotes. `text` is not empty.
char ParseEscape(std::string_view& text) {
  if (text.size() >= 3 && text[0] == 'x') {
    uint8_t byte = 0;
    if (std::from_chars(text.data() + 1, text.data() + 3, byte, 16).ptr == text.data() + 3) {
      text.remove_prefix(3);
      return static_cast<char>(byte);
    }
  }
  const char letter = text[0];
  text.remove_prefix(1);
  const size_t index = std::string_view("nrtba").find(letter);
  return index == std::string_view::npos ? letter : "\n\r\t\b\a"[index];
}

// Consumes one word of an inline command. Returns false if its quotes are unbalanced.
bool ParseWord(std::string_view& text, std::string& word) {
  const auto* const plain_end = std::find_if(
      text.begin(), text.end(), [](char byte) { return IsSpace(byte) || IsQuote(byte); });
  word.assign(text.begin(), plain_end);
  text.remove_prefix(word.size());
  char quote = 0;
  while (!text.empty() && (quote != 0 || !IsSpace(text[0]))) {
    char byte = text[0];
    text.remove_prefix(1);
    if (quote == 0 && IsQuote(byte)) {
      quote = byte;
      continue;
    }
    if (quote != 0 && byte == quote) return text.empty() || IsSpace(text[0]);
    if (byte == '\\' && !text.empty() && (quote == '"' || (quote == '\'' && text[0] == '\''))) {
      byte = ParseEscape(text);
    }
    word.push_back(byte);
  }
  return quote == 0;
}

}  // namespace

[[gnu::flatten]] CommandParser::Event CommandParser::Parse(std::string_view& input,
                                                           bool is_authenticated) {
  std::optional<Event> event;
  while (!event) {
    if (state_ == State::kCommandStart) {
      if (arguments_.capacity() > kRetainedArgumentCapacity) arguments_ = Arguments();
      arguments_.clear();
      command_bytes_ = 0;
      is_discarding_ = has_name_ = false;
    }
    if (input.empty()) return Event::kIncomplete;
    switch (state_) {
      case State::kCommandStart:
        event = input[0] == '*' ? ParseArrayHeader(input, is_authenticated)
                                : ParseInline(input, is_authenticated);
        break;
      case State::kBulkHeader:
        event = ParseBulkHeader(input, is_authenticated);
        if (event || input.empty()) break;
        [[fallthrough]];
      case State::kBulkBody:
        ParseBulkBody(input);
        if (input.empty()) break;
        [[fallthrough]];
      case State::kBulkEnd:
        event = ParseBulkEnd(input);
        break;
    }
  }
  return *event;
}

bool CommandParser::DiscardIncompleteCommand() {
  if (!is_inside_command() || is_discarding_) return false;
  Discard(kTransactionTooLargeError);
  return true;
}

size_t CommandParser::GetBufferedBytes() const {
  if (state_ == State::kCommandStart || is_discarding_) return 0;
  const bool is_reserved =
      state_ == State::kBulkBody && arguments_.back().size() >= kMinReservedBytes;
  return command_bytes_ - (is_reserved ? 0 : remaining_bulk_bytes_) +
         arguments_.size() * sizeof(std::string);
}

std::optional<CommandParser::Event> CommandParser::ParseArrayHeader(std::string_view& input,
                                                                    bool is_authenticated) {
  const Header header = ParseHeader(input);
  if (!header.is_complete) return Event::kIncomplete;
  if (!header.length || *header.length > kMaxDiscardedArgumentCount) {
    return Fail("invalid multibulk length");
  }
  if (!is_authenticated && *header.length > kMaxUnauthenticatedArgumentCount) {
    return Fail("unauthenticated multibulk length");
  }
  if (*header.length <= 0) return std::nullopt;
  remaining_argument_count_ = static_cast<size_t>(*header.length);
  state_ = State::kBulkHeader;
  if (discards_all_ || remaining_argument_count_ > kMaxArgumentCount) {
    return Discard(kTransactionTooLargeError);
  }
  return std::nullopt;
}

std::optional<CommandParser::Event> CommandParser::ParseBulkHeader(std::string_view& input,
                                                                   bool is_authenticated) {
  if (input[0] != '$') return Fail("expected '$' before an argument");
  const Header header = ParseHeader(input);
  if (!header.is_complete) return Event::kIncomplete;
  if (!header.length || *header.length < 0 || *header.length > kMaxDiscardedBulkBytes) {
    return Fail("invalid bulk length");
  }
  remaining_bulk_bytes_ = static_cast<size_t>(*header.length);
  command_bytes_ += remaining_bulk_bytes_;
  if (!is_authenticated && command_bytes_ > kMaxUnauthenticatedBytes) {
    return Fail("unauthenticated bulk length");
  }
  state_ = State::kBulkBody;
  if (!is_discarding_ || !has_name_) arguments_.emplace_back();
  if (is_discarding_) return std::nullopt;
  if (remaining_bulk_bytes_ > kMaxValueBytes) return Discard(kValueTooLargeError);
  if (command_bytes_ > kMaxCommandBytes) return Discard(kTransactionTooLargeError);
  return std::nullopt;
}

void CommandParser::ParseBulkBody(std::string_view& input) {
  const std::string_view bytes = input.substr(0, remaining_bulk_bytes_);
  if (!is_discarding_) {
    std::string& argument = arguments_.back();
    // Growth would copy a large value about once more. A header alone allocates nothing.
    if (bytes.size() < remaining_bulk_bytes_ &&
        argument.size() + bytes.size() >= kMinReservedBytes) {
      argument.reserve(argument.size() + remaining_bulk_bytes_);
    }
    argument.append(bytes);
  } else if (!has_name_) {
    arguments_[0].append(bytes.substr(0, kMaxDiscardedNameBytes - arguments_[0].size()));
  }
  input.remove_prefix(bytes.size());
  remaining_bulk_bytes_ -= bytes.size();
  if (remaining_bulk_bytes_ == 0) state_ = State::kBulkEnd;
}

std::optional<CommandParser::Event> CommandParser::ParseBulkEnd(std::string_view& input) {
  if (input == "\r") return Event::kIncomplete;
  if (!input.starts_with("\r\n")) return Fail("expected CRLF after an argument");
  input.remove_prefix(2);
  if (!std::exchange(has_name_, true) && is_discarding_) on_discard_(arguments_[0]);
  const bool is_last = --remaining_argument_count_ == 0;
  state_ = is_last ? State::kCommandStart : State::kBulkHeader;
  if (is_last && !is_discarding_) return Event::kCommand;
  return std::nullopt;
}

[[gnu::noinline]] std::optional<CommandParser::Event> CommandParser::ParseInline(
    std::string_view& input, bool is_authenticated) {
  const size_t max_bytes = is_authenticated ? kMaxInlineBytes : kMaxUnauthenticatedBytes;
  const size_t newline = input.substr(0, max_bytes).find('\n');
  if (newline == std::string_view::npos) {
    return input.size() < max_bytes ? Event::kIncomplete : Fail("too big inline request");
  }
  std::string_view line = input.substr(0, newline);
  input.remove_prefix(newline + 1);
  while (!line.empty()) {
    if (IsSpace(line[0])) {
      line.remove_prefix(1);
    } else if (!ParseWord(line, arguments_.emplace_back())) {
      return Fail("unbalanced quotes in request");
    }
  }
  if (arguments_.empty()) return std::nullopt;
  has_name_ = true;
  return discards_all_ ? Discard(kTransactionTooLargeError) : Event::kCommand;
}

[[gnu::noinline]] CommandParser::Event CommandParser::Discard(std::string_view error) {
  is_discarding_ = true;
  if (!arguments_.empty()) arguments_ = Arguments{arguments_[0].substr(0, kMaxDiscardedNameBytes)};
  if (has_name_) on_discard_(arguments_[0]);
  error_ = error;
  return Event::kOversized;
}

[[gnu::noinline]] CommandParser::Event CommandParser::Fail(std::string_view reason) {
  Discard(std::string("ERR Protocol error: ").append(reason));
  return Event::kMalformed;
}

}  // namespace pairkv::resp
