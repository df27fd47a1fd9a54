// Turns deletions of several absent keys into a read. See journal/resp-front-end.md.
#ifndef PAIRKV_RESP_DELETION_PROBER_H_
#define PAIRKV_RESP_DELETION_PROBER_H_

#include <memory>
#include <vector>

#include "client/client_core.h"

namespace pairkv::resp {

// A transaction across buckets syncs its locks even if it deletes nothing. So while a connection's
// recent deletions have found no key, the next one first reads whether any of its keys exists.
class DeletionProber {
 public:
  DeletionProber(Runtime& runtime, ClientCore& client) : runtime_(runtime), client_(client) {}

  static bool IsApplicable(const std::vector<Operation>& operations, const CallOptions& options);
  // As ClientCore::Execute, with a timeout in `options`. The call may outlive this object.
  void Execute(std::vector<Operation> operations, CallOptions options,
               ClientCore::ResultCallback done);

 private:
  Runtime& runtime_;
  ClientCore& client_;
  // A saturating counter that rises with each call that finds no key. Null until the first call.
  std::shared_ptr<int> absence_score_;
};

}  // namespace pairkv::resp

#endif  // PAIRKV_RESP_DELETION_PROBER_H_
