// The figures derived from a BenchResult, as JSON and as text. See docs/benchmark.md.
#ifndef PAIRKV_BENCH_REPORT_H_
#define PAIRKV_BENCH_REPORT_H_

#include <nlohmann/json.hpp>
#include <string>

#include "bench/results.h"

namespace pairkv::bench {

using Json = nlohmann::ordered_json;

// "ok" is true if every check held.
Json BuildReport(const BenchResult& result);

// `report` is a result of BuildReport.
std::string FormatReport(const Json& report);

}  // namespace pairkv::bench

#endif  // PAIRKV_BENCH_REPORT_H_
