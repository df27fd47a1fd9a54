#include <array>

#include "client/optimistic_update.h"
#include "tests/simulation/cluster/background_check.h"

namespace pairkv {
namespace {

constexpr Duration kMaxTypeChangeInterval = std::chrono::milliseconds(100);

class TypeChangeCheck final : public BackgroundCheck {
 public:
  explicit TypeChangeCheck(SimCluster& cluster) : BackgroundCheck(cluster) {
    ReplaceKey();
    for (Session& session : sessions_) StartUpdate(session);
  }

 private:
  struct Session {
    std::string key;
    std::optional<OptimisticUpdate> update;
    TransactionExecutor execute;
  };

  std::string DrawKey() { return fmt::format("typed:{}", random_.DrawIndex(2)); }
  std::string MakeUniqueValue() { return std::to_string(++value_count_); }
  TransactionExecutor DrawExecutor() {
    return cluster_.MakeExecutor(random_.DrawIndex(cluster_.clients().size()));
  }

  void ReplaceKey() {
    const std::string key = DrawKey();
    Transaction changes;
    changes.Delete(key);
    const size_t type_index = random_.DrawIndex(5);
    if (type_index < 2) {
      changes.Set(key, MakeUniqueValue());
    } else if (type_index < 4) {
      changes.AddOperation(
          {.code = OpCode::kHashSet, .key = key, .field = "f", .value = MakeUniqueValue()});
    }
    DrawExecutor()(changes.TakeOperations(), {}, [this](const Result& /*result*/) {
      ScheduleStep(kMaxTypeChangeInterval, [this] { ReplaceKey(); });
    });
  }

  void StartUpdate(Session& session) {
    session.key = DrawKey();
    session.execute = DrawExecutor();
    session.update.emplace(std::vector{session.key});
    ReadKey(session);
  }

  void ReadKey(Session& session) {
    CallRequest read = session.update->BuildRead(0);
    session.execute(std::move(read.operations), read.options, [this, &session](Result result) {
      if (!result.is_committed()) return FinishUpdate(session, result);
      session.update->RecordRead(0, std::move(result.results.front()));
      ScheduleStep(kMaxTypeChangeInterval, [this, &session] { CommitUpdate(session); });
    });
  }

  // The reads before the write return what the write replaces.
  void CommitUpdate(Session& session) {
    CallRequest commit = session.update->BuildCommit(
        {{.code = OpCode::kGetType, .key = session.key},
         {.code = OpCode::kGet, .flags = kIgnoreWrongType, .key = session.key},
         {.code = OpCode::kSet, .key = session.key, .value = MakeUniqueValue()}});
    session.execute(std::move(commit.operations), commit.options, [this, &session](Result result) {
      if (session.update->RecordCommit(result)) {
        if (session.update->NeedsRead(0)) return ReadKey(session);
        return ScheduleStep(kMaxTypeChangeInterval / 10,
                            [this, &session] { CommitUpdate(session); });
      }
      if (result.is_committed()) CheckReplacedValue(session, result);
      FinishUpdate(session, result);
    });
  }

  void CheckReplacedValue(const Session& session, const Result& result) {
    const OperationResult& input = session.update->values().front();
    const OperationResult& replaced = result.results.at(1);
    if (result.results.at(0).number == static_cast<int64_t>(ValueType::kHash)) {
      ReportViolation(fmt::format("update: replaced the hash {}", session.key));
    } else if (input.found != replaced.found || input.value != replaced.value) {
      ReportViolation(fmt::format("update: saw {}=\"{}\", but replaced \"{}\"", session.key,
                                  input.value, replaced.value));
    }
  }

  void FinishUpdate(Session& session, const Result& result) {
    if (result.error == ErrorCode::kWrongType) CountEvent("sim_updates_of_hashes");
    ScheduleStep(kMaxTypeChangeInterval, [this, &session] { StartUpdate(session); });
  }

  std::array<Session, 2> sessions_;
  uint64_t value_count_ = 0;
};

}  // namespace

std::unique_ptr<BackgroundCheck> StartTypeChangeCheck(SimCluster& cluster) {
  return std::make_unique<TypeChangeCheck>(cluster);
}

}  // namespace pairkv
