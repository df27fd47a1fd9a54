// Redis's struct, which Debian does not package.
#include <algorithm>

#include "absl/strings/ascii.h"
#include "script/binary_numbers.h"
#include "script/libraries.h"
#include "script/lua_values.h"

namespace pairkv::script {
namespace {

// Reads the fields of the format in argument 1.
class StructFormat {
 public:
  explicit StructFormat(lua_State* state) : state_(state), next_(luaL_checkstring(state, 1)) {}

  // Skips the options that only set the byte order or the alignment. Returns false at the end.
  bool ReadField() {
    while (*next_ != '\0') {
      ChargeSteps(4);
      option_ = *next_++;
      if (option_ == '<' || option_ == '>') {
        order_ = option_ == '<' ? std::endian::little : std::endian::big;
      } else if (option_ == '!') {
        alignment_ = ReadNumber(8);
        if (!std::has_single_bit(alignment_)) {
          RaiseError(state_, "alignment %d is not a power of 2", static_cast<int>(alignment_));
        }
      } else if (option_ != ' ') {
        byte_count_ = ReadSize();
        return true;
      }
    }
    return false;
  }

  char option() const { return option_; }
  size_t byte_count() const { return byte_count_; }  // 0 for "s" and "c0".
  std::endian order() const { return order_; }
  bool IsFloat() const { return option_ == 'f' || option_ == 'd'; }
  bool IsString() const { return option_ == 'c' || option_ == 's'; }
  size_t ComputePadding(size_t offset) const {
    if (byte_count_ == 0 || option_ == 'c') return 0;
    const size_t mask = std::min(byte_count_, alignment_) - 1;
    return (mask + 1 - (offset & mask)) & mask;
  }

 private:
  size_t ReadNumber(size_t default_number) {
    if (!absl::ascii_isdigit(static_cast<unsigned char>(*next_))) return default_number;
    size_t number = 0;
    while (absl::ascii_isdigit(static_cast<unsigned char>(*next_))) {
      number = 10 * number + static_cast<size_t>(*next_++ - '0');
      if (number > INT32_MAX) RaiseError(state_, "integral size overflow");
    }
    return number;
  }

  size_t ReadSize() {
    constexpr int kMaxIntegerBytes = 32;
    constexpr std::string_view kFixedOptions = "sxbBhHflLTd";
    constexpr std::string_view kFixedSizes = "01112248888";
    if (const size_t index = kFixedOptions.find(option_); index != std::string_view::npos) {
      return static_cast<size_t>(kFixedSizes[index] - '0');
    }
    if (option_ == 'c') return ReadNumber(1);
    if (option_ != 'i' && option_ != 'I') {
      luaL_argerror(state_, 1, lua_pushfstring(state_, "invalid format option '%c'", option_));
    }
    const size_t size = ReadNumber(4);
    if (size > kMaxIntegerBytes) {
      RaiseError(state_, "integral size %d is larger than limit of %d", static_cast<int>(size),
                 kMaxIntegerBytes);
    }
    return size;
  }

  lua_State* const state_;
  const char* next_;
  std::endian order_ = std::endian::little;
  size_t alignment_ = 1;
  char option_ = '\0';
  size_t byte_count_ = 0;
};

int PackStruct(lua_State* state) {
  StructFormat format(state);
  HeapString output;
  for (int index = 2; format.ReadField();) {
    const size_t byte_count = format.byte_count();
    AppendInteger(0, format.ComputePadding(output.view().size()), format.order(), output);
    if (format.option() == 'x') {
      output.Append('\0');
    } else if (format.IsString()) {
      const std::string_view text = CheckString(state, index++);
      luaL_argcheck(state, text.size() >= byte_count, index, "string too short");
      output.Append(byte_count == 0 ? text : text.substr(0, byte_count));
      if (format.option() == 's') output.Append('\0');
    } else if (const double number = luaL_checknumber(state, index++); format.IsFloat()) {
      AppendFloat(number, byte_count, format.order(), output);
    } else {
      const bool needs_all_bits = number >= 0x1p63 && number < 0x1p64;
      AppendInteger(needs_all_bits ? static_cast<uint64_t>(number) : TruncateNumber(number),
                    byte_count, format.order(), output);
    }
  }
  PushString(state, output.view());
  return 1;
}

int UnpackStruct(lua_State* state) {
  StructFormat format(state);
  const std::string_view data = CheckString(state, 2);
  const lua_Integer position = luaL_optinteger(state, 3, 1);
  luaL_argcheck(state, position > 0, 3, "offset must be 1 or greater");
  auto offset = static_cast<size_t>(position - 1);
  const auto take = [&](size_t byte_count) {
    luaL_argcheck(state, offset <= data.size() && byte_count <= data.size() - offset, 2,
                  "data string too short");
    ChargeBytes(byte_count);
    offset += byte_count;
    return data.substr(offset - byte_count, byte_count);
  };
  const int argument_count = lua_gettop(state);
  while (format.ReadField()) {
    luaL_checkstack(state, 2, "too many results");
    offset += format.ComputePadding(offset);
    const std::string_view bytes = take(format.byte_count());
    if (format.option() == 's') {
      const size_t end = data.find('\0', offset);
      if (end == std::string_view::npos) RaiseError(state, "unfinished string in data");
      PushString(state, take(end - offset));
      ++offset;
    } else if (format.option() == 'c' && bytes.empty()) {
      if (lua_gettop(state) == argument_count || lua_isnumber(state, -1) == 0) {
        RaiseError(state, "format 'c0' needs a previous size");
      }
      const auto byte_count = static_cast<size_t>(TruncateNumber(lua_tonumber(state, -1)));
      lua_pop(state, 1);
      PushString(state, take(byte_count));
    } else if (format.option() == 'c') {
      PushString(state, bytes);
    } else if (format.IsFloat()) {
      lua_pushnumber(state, ReadFloat(bytes, format.order()));
    } else if (format.option() != 'x') {
      const bool is_signed = absl::ascii_islower(static_cast<unsigned char>(format.option()));
      lua_pushnumber(state, ReadInteger(bytes, format.order(), is_signed));
    }
  }
  lua_pushnumber(state, static_cast<double>(offset + 1));
  return lua_gettop(state) - argument_count;
}

int MeasureStruct(lua_State* state) {
  StructFormat format(state);
  size_t offset = 0;
  while (format.ReadField()) {
    luaL_argcheck(state, format.option() != 's', 1, "option 's' has no fixed size");
    luaL_argcheck(state, format.option() != 'c' || format.byte_count() != 0, 1,
                  "option 'c0' has no fixed size");
    offset += format.ComputePadding(offset) + format.byte_count();
  }
  lua_pushnumber(state, static_cast<double>(offset));
  return 1;
}

}  // namespace

void OpenStructLibrary(lua_State* state) {
  lua_createtable(state, 0, 3);
  SetFunctions(state, {{{"pack", PackStruct}, {"unpack", UnpackStruct}, {"size", MeasureStruct}}});
  lua_setglobal(state, "struct");
}

}  // namespace pairkv::script
