// How the results of a data command become its reply, in no particular encoding.
#ifndef PAIRKV_COMMANDS_REPLY_BUILDER_H_
#define PAIRKV_COMMANDS_REPLY_BUILDER_H_

#include <cstdint>
#include <functional>
#include <string_view>

#include "absl/types/span.h"
#include "pairkv/operation.h"

namespace pairkv::commands {

// Receives one reply value in depth-first order, so that a large one is copied only into its final
// form. The views are valid only during the call.
class ReplyBuilder {
 public:
  virtual ~ReplyBuilder() = default;

  virtual void WriteStatus(std::string_view text) = 0;
  // `text` starts with a code such as "ERR". Only a script's reply has it as an element.
  virtual void WriteError(std::string_view text) = 0;
  virtual void WriteInteger(int64_t number) = 0;
  virtual void WriteString(std::string_view bytes) = 0;
  virtual void WriteNull() = 0;
  // The elements follow.
  virtual void WriteArrayHeader(size_t element_count) = 0;
  // Each key and then its value follow.
  virtual void WriteMapHeader(size_t pair_count) = 0;
  // Only scripts return these types of RESP3. The defaults are their forms in RESP2.
  virtual void WriteSetHeader(size_t element_count) { WriteArrayHeader(element_count); }
  virtual void WriteBoolean(bool is_true) { WriteInteger(is_true ? 1 : 0); }
  virtual void WriteDouble(std::string_view text) { WriteString(text); }
};

// One result for each operation of a command, in order.
using Results = absl::Span<const OperationResult>;
using FormatFunction = void(Results results, ReplyBuilder& reply);
using ReplyFormatter = std::function<FormatFunction>;

// Formatters that several groups of commands use.
void FormatOk(Results results, ReplyBuilder& reply);
void FormatNumber(Results results, ReplyBuilder& reply);
void FormatValue(Results results, ReplyBuilder& reply);
void FormatValueArray(Results results, ReplyBuilder& reply);
void FormatFoundCount(Results results, ReplyBuilder& reply);

// Writes a pair of what `kFormatter` writes and the version of the key.
template <FormatFunction* kFormatter>
void FormatWithVersion(Results results, ReplyBuilder& reply) {
  reply.WriteArrayHeader(2);
  kFormatter(results, reply);
  reply.WriteInteger(static_cast<int64_t>(results[0].version));
}

// Writes the reply of a command that ran alone, and ended with kInvalid or, as only MSETNX can,
// with kCheckFailed.
void FormatFailure(std::string_view command_name, const Result& result, ReplyBuilder& reply);

}  // namespace pairkv::commands

#endif  // PAIRKV_COMMANDS_REPLY_BUILDER_H_
