// The text form of a report. It is derived from the JSON form, so the two cannot disagree.
#include <fmt/core.h>

#include <algorithm>

#include "absl/strings/escaping.h"
#include "bench/report.h"

namespace pairkv::bench {
namespace {

double GetNumber(const Json& object, const char* name) { return object.at(name).get<double>(); }

// A string may come from a result file, so control characters are escaped.
std::string GetText(const Json& value) { return absl::Utf8SafeCEscape(value.get<std::string>()); }

std::string FormatName(std::string name) {
  std::replace(name.begin(), name.end(), '_', ' ');
  return name;
}

std::string FormatLatencies(const Json& latencies) {
  std::string text = fmt::format("\n{:<16}{:>11}{:>10}{:>10}{:>10}{:>10}{:>9}\n", "latency (ms)",
                                 "count", "p50", "p99", "p99.9", "max", "late");
  for (const auto& item : latencies.items()) {
    const std::string name = FormatName(item.key());
    const Json& row = item.value();
    text += fmt::format("{:<16}{:11.0f}{:10.2f}{:10.2f}{:10.2f}{:10.2f}{:9.0f}\n", name,
                        GetNumber(row, "count"), GetNumber(row, "p50_ms"), GetNumber(row, "p99_ms"),
                        GetNumber(row, "p999_ms"), GetNumber(row, "max_ms"),
                        GetNumber(row, "late_count"));
  }
  return text + "\n";
}

// Lists the first few of `sources`, if there are several and they have late trades.
std::string FormatWorstSources(const char* label, const Json& sources) {
  constexpr size_t kMaxSourceCount = 5;
  if (sources.size() < 2 || GetNumber(sources.front(), "late_trade_count") == 0) return "";
  std::string text = fmt::format("late by {}:", label);
  for (size_t index = 0; index < std::min(kMaxSourceCount, sources.size()); ++index) {
    text += fmt::format(" {:.0f} on {:.0f},", GetNumber(sources[index], "late_trade_count"),
                        GetNumber(sources[index], "id"));
  }
  return text + fmt::format(" median {:.0f}\n",
                            GetNumber(sources[sources.size() / 2], "late_trade_count"));
}

std::string FormatAttribution(const Json& late) {
  std::string text;
  for (const auto& kind : late.at("causes").items()) {
    std::string counts;
    for (const auto& cause : kind.value().items()) {
      if (cause.value() == 0) continue;
      counts += fmt::format("{} {} {}", counts.empty() ? "" : ",", FormatName(cause.key()),
                            cause.value().get<uint64_t>());
    }
    if (!counts.empty()) text += fmt::format("late {}:{}\n", FormatName(kind.key()), counts);
  }
  return text + FormatWorstSources("node", late.at("nodes")) +
         FormatWorstSources("load process", late.at("processes"));
}

std::string FormatUsage(const Json& run) {
  std::string text = fmt::format("client:     {:.2f} cores", GetNumber(run, "client_cores"));
  if (const Json& lag = run.at("generator_lag"); GetNumber(lag, "count") > 0) {
    text +=
        fmt::format("; generator lag p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms",
                    GetNumber(lag, "p50_ms"), GetNumber(lag, "p99_ms"), GetNumber(lag, "max_ms"));
  }
  if (run.contains("server_cores")) {
    text += fmt::format("\nservers:    {:.2f} cores; {:.0f} operations per CPU-second",
                        GetNumber(run, "server_cores"),
                        GetNumber(run, "operations_per_server_cpu_second"));
  }
  if (run.contains("server_rss_bytes")) {
    text += fmt::format("; peak RSS {:.0f} MB", GetNumber(run, "server_rss_bytes") / 1e6);
  }
  return text + "\n";
}

std::string FormatRun(const Json& run) {
  std::string text = fmt::format("run:        {:g} s, {}\n", GetNumber(run, "duration_s"),
                                 GetText(run.at("description")));
  text += FormatLatencies(run.at("latency"));
  text += fmt::format("late-trade ratio: {:.4f}%\n", 100 * GetNumber(run, "late_trade_ratio"));
  text += FormatAttribution(run.at("late"));
  if (const Json& round_trip = run.at("round_trip"); GetNumber(round_trip, "count") > 0) {
    text += fmt::format("round trip: p50 {:.2f} ms, p99 {:.2f} ms, p99.9 {:.2f} ms\n",
                        GetNumber(round_trip, "p50_ms"), GetNumber(round_trip, "p99_ms"),
                        GetNumber(round_trip, "p999_ms"));
  }
  text += fmt::format("throughput: {:.0f} ops/s; offered {:.0f}, on time {:.0f}\n",
                      GetNumber(run, "throughput"), GetNumber(run, "offered_rate"),
                      GetNumber(run, "goodput"));
  text += "outcomes:   ";
  for (const auto& item : run.at("outcomes").items()) {
    text += fmt::format("{} {}, ", item.key(), item.value().get<uint64_t>());
  }
  text += fmt::format("not sent {:.0f}; trade retries {:.0f}\n", GetNumber(run, "refused_count"),
                      GetNumber(run, "trade_retry_count"));
  text += FormatUsage(run);
  for (const Json& fault : run.at("faults")) {
    text += fmt::format(
        "fault:      {}, node {:.0f}, at {:.1f} s: outage {:.0f} ms, {:.0f} late trades\n",
        GetText(fault.at("kind")), GetNumber(fault, "node"), GetNumber(fault, "start_s"),
        GetNumber(fault, "outage_ms"), GetNumber(fault, "late_trade_count"));
  }
  return text;
}

std::string FormatAudit(const Json& audit) {
  std::string text = fmt::format("audit:      {:.0f} keys; ", GetNumber(audit, "key_count"));
  text += audit.at("is_complete").get<bool>()
              ? fmt::format("coins {:+.0f}, items {:+.0f}", GetNumber(audit, "coin_surplus"),
                            GetNumber(audit, "item_surplus"))
              : "partial: `pairkv bench merge` checks the totals";
  return text + fmt::format("; {:.0f} buckets with equal copies\n",
                            GetNumber(audit, "equal_bucket_count"));
}

}  // namespace

std::string FormatReport(const Json& report) {
  std::string text = fmt::format("data set:   {}\n", GetText(report.at("data_set")));
  if (report.contains("load")) {
    text += fmt::format("load:       {:.0f} keys in {:.1f} s\n",
                        GetNumber(report.at("load"), "key_count"),
                        GetNumber(report.at("load"), "duration_s"));
  }
  if (report.contains("run")) text += FormatRun(report.at("run"));
  if (report.contains("audit")) text += FormatAudit(report.at("audit"));
  for (const Json& violation : report.at("violations")) {
    text += fmt::format("violation:  {}\n", GetText(violation));
  }
  return text + (report.at("ok").get<bool>() ? "PASS: every check held\n"
                                             : fmt::format("FAIL: {:.0f} violations\n",
                                                           GetNumber(report, "violation_count")));
}

}  // namespace pairkv::bench
