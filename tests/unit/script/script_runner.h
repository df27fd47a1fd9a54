// Runs scripts on one key table, and shows their replies as text.
#ifndef PAIRKV_TESTS_UNIT_SCRIPT_SCRIPT_RUNNER_H_
#define PAIRKV_TESTS_UNIT_SCRIPT_SCRIPT_RUNNER_H_

#include <fmt/core.h>

#include <string>
#include <vector>

#include "protocol/script_reply.h"
#include "script/script_engine.h"
#include "store/key_table.h"
#include "store/mutation_list.h"

namespace pairkv::script {

struct ScriptRunner {
  // Returns the items of the reply, separated by spaces, each after its RESP3 marker.
  std::string Run(std::string_view body, const std::vector<std::string>& key_names = {},
                  const std::vector<std::string_view>& arguments = {}) {
    std::vector<ScriptKey> keys;
    for (const std::string& key : key_names) {
      keys.push_back({key, table.Find(key), growth_error, needs_whole_value});
    }
    output = engine.RunScript({body, body, keys, arguments, now_ms, random_seed, is_read_only});
    ++version;
    for (const std::string_view mutations : output.mutations) {
      for (const Mutation& mutation : DecodeMutations(mutations)) {
        table.Apply(mutation, version, {});
      }
    }
    std::string text;
    Decoder decoder(output.reply);
    for (ScriptReplyItem item; !decoder.empty() && decoder.Read(item);) {
      text +=
          fmt::format("{}{}", text.empty() ? "" : " ", "_:#*~%$+-,"[static_cast<int>(item.type)]);
      if (item.type == ScriptReplyType::kNull) continue;
      text += item.HasConditionalFields() ? std::string(item.text) : std::to_string(item.number);
    }
    return text;
  }

  ScriptEngine engine;
  KeyTable table;
  LogIndex version = 0;
  ScriptOutput output;  // Of the last run.

  uint64_t now_ms = 1'700'000'000'123;
  uint64_t random_seed = 1;
  ErrorCode growth_error = ErrorCode::kNone;
  bool needs_whole_value = false;
  bool is_read_only = false;
};

}  // namespace pairkv::script

#endif  // PAIRKV_TESTS_UNIT_SCRIPT_SCRIPT_RUNNER_H_
