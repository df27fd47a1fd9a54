#include "monitoring/shard_responses.h"

#include <fmt/core.h>

#include <map>

#include "absl/strings/str_split.h"
#include "monitoring/metrics.h"

namespace pairkv {

HttpResponse MergeShardProbes(const ShardResponses& responses) {
  std::string failures;
  for (size_t index = 0; index < responses.size(); ++index) {
    const HttpResponse response = responses[index].value_or(HttpResponse{503, "no response\n"});
    if (response.status_code != 200) failures += fmt::format("shard {}: {}", index, response.body);
  }
  return failures.empty() ? HttpResponse{200, "ok\n"} : HttpResponse{503, failures};
}

HttpResponse MergeShardMetrics(const ShardResponses& responses) {
  MetricSet unready_metrics;
  AddReadyMetric(/*is_ready=*/false, unready_metrics);
  const HttpResponse missing_response{.body = unready_metrics.Serialize()};
  // The text format needs all samples of a metric after its one header of comment lines.
  std::map<std::string, std::string> samples_by_header;
  for (size_t index = 0; index < responses.size(); ++index) {
    const std::string body = responses[index].value_or(missing_response).body;
    const std::vector<std::string> lines = absl::StrSplit(body, '\n', absl::SkipEmpty());
    std::string header;
    for (const std::string& line : lines) {
      if (line.starts_with("# HELP")) header.clear();
      if (line.starts_with('#')) {
        header += line + "\n";
        continue;
      }
      const size_t name_size = line.find_first_of("{ ");
      samples_by_header[header] +=
          fmt::format("{}{{shard=\"{}\"{}{}\n", line.substr(0, name_size), index,
                      line.at(name_size) == '{' ? "," : "} ", line.substr(name_size + 1));
    }
  }
  HttpResponse merged{.content_type = kMetricsContentType};
  for (const auto& [header, samples] : samples_by_header) merged.body += header + samples;
  return merged;
}

}  // namespace pairkv
