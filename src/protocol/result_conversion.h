// Converts a result from the form in messages to that of the public interface.
#ifndef PAIRKV_PROTOCOL_RESULT_CONVERSION_H_
#define PAIRKV_PROTOCOL_RESULT_CONVERSION_H_

#include "protocol/client_messages.h"

namespace pairkv {

// `code` is that of the operation. Returns false if `view` is malformed.
inline bool ConvertResult(OpCode code, const ResultView& view, OperationResult& result) {
  result.found = view.found;
  result.version = view.version;
  result.number = view.number;
  if (code != OpCode::kHashGetAll) {
    result.value = view.value;
    return true;
  }
  result.items.clear();
  Decoder decoder(view.value);
  while (!decoder.empty()) decoder.Read(result.items.emplace_back());
  return decoder.ok() && result.items.size() % 2 == 0;
}

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_RESULT_CONVERSION_H_
