// A script call over RESP, as the client packages send it.
#ifndef PAIRKV_BENCH_GATEWAY_SCRIPT_H_
#define PAIRKV_BENCH_GATEWAY_SCRIPT_H_

#include <string_view>
#include <vector>

#include "bench/resp_pipeline.h"
#include "pairkv/operation.h"

namespace pairkv::bench {

// Sends TXN.RUN with EVALSHA, and after -NOSCRIPT with EVAL. The elements of `operations`, from
// BuildScriptOperations, stay valid until `done` has run.
void SendScript(RespPipeline& pipeline, absl::Span<const Operation> operations, std::string token,
                int64_t issue_time_ms, RespPipeline::ReplyCallback done);

// Returns the result of a script of `operation_count` operations that has returned `text`.
Result MakeScriptResult(size_t operation_count, std::string_view text);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_GATEWAY_SCRIPT_H_
