#include "monitoring/status_format.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"

namespace pairkv {
namespace {

using Row = std::vector<std::string>;

constexpr size_t kMaxListedRefusalCount = 20;
constexpr size_t kMaxListedFailoverCount = 10;

struct Table {
  std::string title;
  Row header;  // Empty for a list of names and values.
  std::vector<Row> rows;
};

std::string FormatCell(const StatusReport& value) {
  if (value.is_null()) return "-";
  std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  std::replace_if(text.begin(), text.end(), absl::ascii_iscntrl, '?');
  return text;
}

Table BuildTable(std::string title, const StatusReport& items, const Row& fields) {
  Table table{.title = std::move(title)};
  for (const std::string& field : fields) {
    table.header.push_back(absl::StrReplaceAll(field, {{"_", " "}}));
  }
  for (const StatusReport& item : items) {
    Row& row = table.rows.emplace_back();
    for (const std::string& field : fields) {
      row.push_back(FormatCell(item.value(field, StatusReport())));
    }
  }
  return table;
}

Table BuildSummary(const StatusReport& report) {
  const auto get = [&](const char* pointer) {
    return FormatCell(report.at(StatusReport::json_pointer(pointer)));
  };
  std::string controller = get("/active_controller");
  if (report["active_controller"].is_null()) {
    controller = "none: no failure will be repaired; " + get("/controller_problem");
  }
  if (report["eviction_suspended"] == true) controller += " (evictions are suspended)";
  if (report["health"] == "halted") controller += " has halted: " + get("/halt_reason");
  std::string oldest = "none";
  if (report["undecided_transactions"]["count"] != 0) {
    oldest = fmt::format("{} ms, on node {} ({} in all)", get("/undecided_transactions/oldest_ms"),
                         get("/undecided_transactions/oldest_node"),
                         get("/undecided_transactions/count"));
  }
  std::string feed = "off";
  if (report["feed"]["buckets"] != 0) {
    feed = fmt::format("on in {} buckets; {} ms unarchived, {}% of the retention",
                       get("/feed/buckets"), get("/feed/oldest_ms"), get("/feed/used_percent"));
  }
  return {
      .title = "Cluster " + get("/cluster_id"),
      .rows = {{"Health", get("/health")},
               {"Active controller", controller},
               {"Format version", get("/format_version")},
               {"Serving buckets", get("/buckets/serving") + " of " + get("/buckets/total")},
               {"Awaiting an image", get("/buckets/log_only")},
               {"One-copy buckets", fmt::format("{} being copied, {} without a target node",
                                                get("/buckets/copying"), get("/buckets/one_copy"))},
               {"Awaiting a node", get("/buckets/waiting")},
               {"Lost buckets", get("/buckets/lost")},
               {"Planned moves", get("/moves")},
               {"Failovers", get("/failover_count")},
               {"Feed", feed},
               {"Oldest undecided trade", oldest}}};
}

std::vector<Table> BuildTables(const StatusReport& report) {
  Table refusals =
      BuildTable("Refused buckets", report["refused_buckets"], {"bucket", "lost", "reason"});
  if (refusals.rows.size() > kMaxListedRefusalCount) {
    refusals.rows.resize(kMaxListedRefusalCount);
    refusals.title += fmt::format(" (the first {})", kMaxListedRefusalCount);
  }
  Table failovers =
      BuildTable("Recent failovers", report["recent_failovers"],
                 {"time", "node", "buckets", "pending_buckets", "duration_ms", "reason"});
  std::reverse(failovers.rows.begin(), failovers.rows.end());
  failovers.rows.resize(std::min(failovers.rows.size(), kMaxListedFailoverCount));
  std::vector<Table> tables = {
      BuildSummary(report),
      BuildTable("Waiting for the operator", report["confirmations"], {"command", "condition"}),
      refusals,
      failovers,
      BuildTable("Hot keys", report["hot_keys"], {"writes_per_second", "node", "key"}),
      BuildTable("Most-read keys", report["read_keys"], {"reads_per_second", "node", "key"}),
      BuildTable("Contended keys", report["contended_keys"],
                 {"conflicts_per_second", "node", "key"}),
      BuildTable("Large keys", report["large_keys"], {"bytes", "node", "key"}),
      BuildTable("Zones", report["zones"],
                 {"name", "nodes", "up_nodes", "survives_loss", "loss_problem", "problem"}),
      BuildTable("Nodes", report["nodes"],
                 {"id", "state", "address", "host", "zone", "primary_buckets", "backup_buckets",
                  "keys", "data_bytes", "problem"})};
  Table& warnings = *tables.insert(tables.begin() + 1, {.title = "Warnings"});
  for (const StatusReport& warning : report.value("warnings", StatusReport::array())) {
    warnings.rows.push_back({FormatCell(warning)});
  }
  std::erase_if(tables, [](const Table& table) { return table.rows.empty(); });
  return tables;
}

std::string EscapeHtml(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string FormatHtmlRow(const Row& row, std::string_view tag) {
  std::string html = "<tr>";
  for (const std::string& cell : row) html += fmt::format("<{0}>{1}</{0}>", tag, EscapeHtml(cell));
  return html + "</tr>\n";
}

constexpr std::string_view kPageStart = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><meta http-equiv="refresh" content="5">
<meta name="viewport" content="width=device-width, initial-scale=1"><title>pairkv status</title>
<style>
:root { color-scheme: light dark; font: 15px/1.4 system-ui, sans-serif }
body { margin: 1.5rem }
h1 { margin: 0; padding: .5rem 1rem; border-radius: 6px; font-size: 1.3rem; color: #fff }
.ok { background: #1a7f37 } .degraded { background: #9a6700 }
.unavailable, .halted { background: #cf222e }
h2 { margin: 1.5rem 0 .3rem; font-size: 1.05rem }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: .2rem 1.5rem .2rem 0; border-bottom: 1px solid #8884; text-align: left }
td { overflow-wrap: anywhere }
</style></head><body>
)";

}  // namespace

std::string FormatStatusText(const StatusReport& report) {
  std::string text;
  for (Table& table : BuildTables(report)) {
    if (!table.header.empty()) table.rows.insert(table.rows.begin(), table.header);
    std::vector<size_t> widths(table.rows.front().size());
    for (const Row& row : table.rows) {
      for (size_t column = 0; column < row.size(); ++column) {
        widths[column] = std::max(widths[column], row[column].size());
      }
    }
    text += (text.empty() ? "" : "\n") + table.title + "\n";
    for (const Row& row : table.rows) {
      for (size_t column = 0; column < row.size(); ++column) {
        text += fmt::format("  {:{}}", row[column], widths[column]);
      }
      absl::StripTrailingAsciiWhitespace(&text);
      text += '\n';
    }
  }
  return text;
}

std::string FormatStatusHtml(const StatusReport& report) {
  std::string html(kPageStart);
  html += fmt::format("<h1 class=\"{0}\">pairkv: {0}</h1>\n", FormatCell(report["health"]));
  for (const Table& table : BuildTables(report)) {
    html += fmt::format("<h2>{}</h2>\n<table>\n", EscapeHtml(table.title));
    if (!table.header.empty()) html += FormatHtmlRow(table.header, "th");
    for (const Row& row : table.rows) html += FormatHtmlRow(row, "td");
    html += "</table>\n";
  }
  return html + "</body></html>\n";
}

std::string FormatJson(const nlohmann::ordered_json& json) {
  return json.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + "\n";
}

}  // namespace pairkv
