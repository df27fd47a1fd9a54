// `pairkv status`, `pairkv locate` and `pairkv verify`.
#include <fmt/core.h>

#include "cli/commands.h"
#include "client/client_core.h"
#include "cluster/status_macros.h"
#include "monitoring/status_format.h"
#include "protocol/keys.h"

namespace pairkv {
namespace {

using Json = nlohmann::ordered_json;

struct QueryFlags {
  ConnectionOptions connection;
  std::string key;
};

absl::Status RunStatus(const QueryFlags& flags) {
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY_VALUE(report, CollectStatusReport(probe));
  fmt::print("{}", flags.connection.print_json ? FormatJson(report) : FormatStatusText(report));
  return absl::OkStatus();
}

absl::Status RunLocate(const QueryFlags& flags) {
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  PAIRKV_TRY_VALUE(map, probe.FetchMap());
  std::string stored_key = flags.key;
  EscapeKey(stored_key);
  const BucketId bucket = ComputeBucket(stored_key, map.bucket_count());
  const Route& route = map.GetRoute(bucket);
  if (route.epoch == 0) {
    return absl::UnavailableError(fmt::format("bucket {} has not been placed yet", bucket));
  }
  const bool is_serving =
      IsBucketServing(map, route) &&
      probe.ListUnavailableNodes(map, {route.primary.node, route.backup.node}).empty();
  const Json location = {{"bucket", bucket},
                         {"epoch", route.epoch},
                         {"primary", route.primary.node},
                         {"backup", route.backup.node},
                         {"serving", is_serving}};
  if (flags.connection.print_json) {
    fmt::print("{}", FormatJson(location));
  } else {
    for (const auto& item : location.items())
      fmt::print("{:8}{}\n", item.key(), item.value().dump());
  }
  return absl::OkStatus();
}

// Compares the copies of every bucket, a bounded number at a time.
class Verifier {
 public:
  using Done = absl::AnyInvocable<void(Json)>;

  explicit Verifier(ClientCore& client) : client_(client) {}

  void Start(Done done) {
    done_ = std::move(done);
    // An unavailable bucket occupies a slot for a whole timeout, so there are many.
    constexpr size_t kConcurrency = 1024;
    for (size_t count = 0; count < kConcurrency; ++count) QueryNextBucket();
  }

 private:
  void QueryNextBucket() {
    if (next_bucket_ == client_.GetMap().bucket_count()) return;
    const BucketId bucket = next_bucket_++;
    client_.QueryBucket(RequestKind::kVerify, bucket, "",
                        [this, bucket](const absl::StatusOr<std::string>& body) {
                          RecordResult(bucket, body);
                          QueryNextBucket();
                          if (equal_count_ + problems_.size() == next_bucket_) done_(Summarize());
                        });
  }

  void RecordResult(BucketId bucket, const absl::StatusOr<std::string>& body) {
    VerifyReport report;
    if (!body.ok()) {
      problems_[bucket] = std::string(body.status().message());
    } else if (!Decode(*body, report)) {
      problems_[bucket] = "the reply is malformed";
    } else if (!report.is_equal) {
      problems_[bucket] = "the copies differ";
      ++unequal_count_;
    } else {
      ++equal_count_;
    }
    totals_.key_count += report.key_count;
    totals_.prepared_count += report.prepared_count;
    totals_.outcome_count += report.outcome_count;
  }

  Json Summarize() const {
    Json problems = Json::array();
    for (const auto& [bucket, reason] : problems_) {
      problems.push_back({{"bucket", bucket}, {"reason", reason}});
    }
    return {{"ok", problems_.empty()},
            {"buckets", next_bucket_},
            {"equal_buckets", equal_count_},
            {"unequal_buckets", unequal_count_},
            {"unverified_buckets", problems_.size() - unequal_count_},
            {"keys", totals_.key_count},
            {"prepared_transactions", totals_.prepared_count},
            {"outcome_records", totals_.outcome_count},
            {"problems", problems}};
  }

  ClientCore& client_;
  Done done_;
  BucketId next_bucket_ = 0;
  size_t equal_count_ = 0;
  size_t unequal_count_ = 0;
  VerifyReport totals_;
  std::map<BucketId, std::string> problems_;
};

void PrintVerification(const Json& result) {
  constexpr size_t kMaxListedCount = 10;
  fmt::print("{} of {} buckets have two equal copies, with {} keys\n",
             result["equal_buckets"].dump(), result["buckets"].dump(), result["keys"].dump());
  fmt::print("{} prepared transactions hold locks; {} outcome records are kept\n",
             result["prepared_transactions"].dump(), result["outcome_records"].dump());
  const Json& problems = result["problems"];
  for (size_t index = 0; index < std::min(problems.size(), kMaxListedCount); ++index) {
    fmt::print("bucket {}: {}\n", problems[index]["bucket"].dump(),
               problems[index]["reason"].get<std::string>());
  }
}

absl::Status RunVerifyCopies(const QueryFlags& flags) {
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Connect(flags.connection));
  const auto client =
      ClientCore::Create(probe.loop(), {.seed_addresses = probe.settings().seed_addresses,
                                        .password = probe.settings().password,
                                        .max_queue_delay = std::chrono::seconds(5)});
  PAIRKV_TRY(probe.Await<absl::Status>([&](auto done) { client->WaitForMap(std::move(done)); }));
  Verifier verifier(*client);
  const Json result = probe.Await<Json>([&](auto done) { verifier.Start(std::move(done)); });
  if (flags.connection.print_json) {
    fmt::print("{}", FormatJson(result));
  } else {
    PrintVerification(result);
  }
  if (result["ok"] == true) return absl::OkStatus();
  return absl::DataLossError(fmt::format("{} buckets differ, and {} could not be compared",
                                         result["unequal_buckets"].dump(),
                                         result["unverified_buckets"].dump()));
}

}  // namespace

void AddQueryCommands(CLI::App& app, int& exit_code) {
  CLI::App& status = *app.add_subcommand("status", "Show the state of the cluster");
  QueryFlags& status_flags = BindCommand(status, exit_code, RunStatus);
  AddConnectionOptions(status, status_flags.connection);
  AddControllersOption(status, status_flags.connection);

  CLI::App& locate = *app.add_subcommand("locate", "Show the bucket and the nodes of a key");
  QueryFlags& locate_flags = BindCommand(locate, exit_code, RunLocate);
  locate.add_option("KEY", locate_flags.key, "The key")->required();
  AddConnectionOptions(locate, locate_flags.connection);

  CLI::App& verify = *app.add_subcommand("verify", "Check that every bucket has two equal copies");
  AddConnectionOptions(verify, BindCommand(verify, exit_code, RunVerifyCopies).connection);
}

}  // namespace pairkv
