// Redis's conversions between replies and Lua values.
#ifndef PAIRKV_SCRIPT_REPLY_CONVERSION_H_
#define PAIRKV_SCRIPT_REPLY_CONVERSION_H_

#include <array>
#include <lua5.1/lua.hpp>
#include <string_view>

#include "commands/reply_builder.h"
#include "common/byte_buffer.h"

namespace pairkv::script {

// Pushes a command's reply as one Lua value. Its destructor has no effect, so an abort may skip it.
class LuaReplyBuilder final : public commands::ReplyBuilder {
 public:
  LuaReplyBuilder(lua_State* state, bool is_resp3) : state_(state), is_resp3_(is_resp3) {}

  bool is_error() const { return is_error_; }

  void WriteStatus(std::string_view text) override;
  void WriteError(std::string_view text) override;
  void WriteInteger(int64_t number) override;
  void WriteString(std::string_view bytes) override;
  void WriteNull() override;
  void WriteArrayHeader(size_t element_count) override { StartTable(element_count, false); }
  void WriteMapHeader(size_t pair_count) override { StartTable(2 * pair_count, is_resp3_); }

 private:
  struct OpenTable {
    int added_count;  // Less than `element_count`.
    int element_count;
    bool is_map;
  };

  void StartTable(size_t element_count, bool is_map);
  // Moves the value at the top into its table, and likewise each table that this completes.
  void FinishValue();

  lua_State* const state_;
  const bool is_resp3_;
  bool is_error_ = false;
  size_t depth_ = 0;
  std::array<OpenTable, 4> tables_{};
};

// Replaces the value at the top with a table that has it in the field `name`.
void WrapInTable(lua_State* state, const char* name);

// Pops a value and appends it to `output` as in protocol/script_reply.h. Returns true if it is an
// error reply. `is_resp3` keeps booleans.
bool EncodeReply(lua_State* state, bool is_resp3, ByteBuffer& output);

using NumberBuffer = std::array<char, 32>;
// Returns the shortest text that parses as `number`, in the notation that Redis chooses.
std::string_view FormatNumber(double number, NumberBuffer& buffer);

}  // namespace pairkv::script

#endif  // PAIRKV_SCRIPT_REPLY_CONVERSION_H_
