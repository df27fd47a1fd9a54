// The scripted trade: the rules of the versioned trade, in Lua.
#ifndef PAIRKV_BENCH_TRADE_SCRIPT_H_
#define PAIRKV_BENCH_TRADE_SCRIPT_H_

#include <array>
#include <optional>
#include <vector>

#include "bench/value_format.h"

namespace pairkv::bench {

// The written record of transfer i gets `first_write_id` + i.
std::vector<Operation> BuildScriptedTrade(const ValueFormat& format, const PlannedOperation& trade,
                                          uint64_t first_write_id);

// Returns what a committed trade of `key_count` keys has written, or nullopt for a malformed reply.
std::optional<std::array<Holding, kMaxTradeKeyCount>> ParseScriptedTrade(const Result& result,
                                                                         size_t key_count);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_TRADE_SCRIPT_H_
