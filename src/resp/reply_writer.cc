#include "resp/reply_writer.h"

#include <algorithm>
#include <charconv>

namespace pairkv::resp {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr size_t kMaxReplyHeaderBytes = 24;

}  // namespace

void ReplyWriter::WriteString(std::string_view bytes) {
  output_.Reserve(kMaxReplyHeaderBytes + bytes.size() + kLineEnd.size());
  WriteHeader('$', static_cast<int64_t>(bytes.size()));
  output_.Append(bytes);
  output_.Append(kLineEnd);
}

void ReplyWriter::WriteVerbatimText(std::string_view text) {
  if (!is_resp3()) return WriteString(text);
  constexpr std::string_view kFormat = "txt:";
  WriteHeader('=', static_cast<int64_t>(kFormat.size() + text.size()));
  output_.Append(kFormat);
  output_.Append(text);
  output_.Append(kLineEnd);
}

void ReplyWriter::WriteArrayHeader(size_t element_count) {
  WriteHeader('*', static_cast<int64_t>(element_count));
}

void ReplyWriter::WriteMapHeader(size_t pair_count) {
  if (!is_resp3()) return WriteArrayHeader(2 * pair_count);
  WriteHeader('%', static_cast<int64_t>(pair_count));
}

void ReplyWriter::WriteSetHeader(size_t element_count) {
  WriteHeader(is_resp3() ? '~' : '*', static_cast<int64_t>(element_count));
}

void ReplyWriter::WriteBoolean(bool is_true) {
  is_resp3() ? WriteLine('#', is_true ? "t" : "f") : ReplyBuilder::WriteBoolean(is_true);
}

void ReplyWriter::WriteDouble(std::string_view text) {
  is_resp3() ? WriteLine(',', text) : ReplyBuilder::WriteDouble(text);
}

void ReplyWriter::WriteHeader(char marker, int64_t number) {
  char* const start = output_.Reserve(kMaxReplyHeaderBytes);
  *start = marker;
  char* end = std::to_chars(start + 1, start + kMaxReplyHeaderBytes, number).ptr;
  end = std::copy(kLineEnd.begin(), kLineEnd.end(), end);
  output_.Commit(static_cast<size_t>(end - start));
}

void ReplyWriter::WriteLine(char marker, std::string_view text) {
  char* const start = output_.Reserve(1 + text.size());
  *start = marker;
  std::replace_copy_if(
      text.begin(), text.end(), start + 1, [](char byte) { return byte == '\r' || byte == '\n'; },
      ' ');
  output_.Commit(1 + text.size());
  output_.Append(kLineEnd);
}

}  // namespace pairkv::resp
