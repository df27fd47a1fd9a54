// Runs a script at its home, and turns its writes into the parts of one entry.
#ifndef PAIRKV_TRANSACTION_SCRIPT_RUNNER_H_
#define PAIRKV_TRANSACTION_SCRIPT_RUNNER_H_

#include <utility>
#include <vector>

#include "policy/script_throttle.h"
#include "script/script_engine.h"
#include "transaction/bucket_evaluator.h"

namespace pairkv {

struct ScriptRun {
  // With the results of the whole request and the mutations of the home, or the failure. Its views
  // are valid until the next run.
  Evaluation evaluation;
  std::vector<DeferredWrite> deferred_writes;  // Sorted by bucket.
  // The index of each declaration whose key has outgrown its reservation, with a sufficient one. If
  // there is any, the run must not commit.
  std::vector<std::pair<size_t, int64_t>> missing_reservations;

  bool has_writes() const { return !evaluation.mutations.empty() || !deferred_writes.empty(); }
};

class ScriptRunner {
 public:
  ScriptRunner(NodeContext& node, BucketEvaluator& evaluator)
      : node_(node), evaluator_(evaluator) {}

  // Precedes any lock for `script`, a valid OpCode::kRunScript.
  Verdict AdmitScript(const OperationView& script);

  // `operations` precede `script` in the request. `declared` has the results of all of them, and
  // the mutations of the home's. Every key is unexpired at `time`, and those of other buckets are
  // locked. The caller appends the entry in the same callback.
  ScriptRun RunScript(Bucket& home, OperationSpan operations, const OperationView& script,
                      const Evaluation& declared, const CommitTime& time);

 private:
  struct Declaration {
    ResultView result;  // Without the record.
    uint64_t write_version = 0;
  };

  // Fills `keys_` and `declarations_`, and starts `results_` with those of the token. Returns false
  // if `declared_results` are malformed.
  bool ReadKeys(const Bucket& home, OperationSpan operations, std::string_view declared_results,
                const CommitTime& time);
  // Returns the index of the largest value of another bucket, if all exceed kMaxScriptBytes.
  std::optional<size_t> FindOversizedKey() const;
  // Completes `results_`.
  void AppendResults(const script::ScriptOutput& output);
  // Adds `mutations`, which replace the key at `key_index` in another bucket, to `run`.
  void AddDeferredWrite(OperationSpan operations, size_t key_index, std::string_view mutations,
                        ScriptRun& run) const;

  NodeContext& node_;
  BucketEvaluator& evaluator_;
  script::ScriptEngine engine_;
  ScriptThrottle throttle_;
  uint64_t& run_counter_ = node_.runtime.counters().Get("script_runs");

  // The state of one run; members so that their memory is reused.
  std::vector<script::ScriptKey> keys_;
  std::vector<Declaration> declarations_;  // Parallel to `keys_`.
  ByteBuffer results_;
  ByteBuffer mutations_;
};

}  // namespace pairkv

#endif  // PAIRKV_TRANSACTION_SCRIPT_RUNNER_H_
