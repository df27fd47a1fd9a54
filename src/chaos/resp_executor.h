// Runs the workload's transactions through the RESP port of one node.
#ifndef PAIRKV_CHAOS_RESP_EXECUTOR_H_
#define PAIRKV_CHAOS_RESP_EXECUTOR_H_

#include <list>
#include <string>
#include <vector>

#include "client/client_core.h"

namespace pairkv {

// Each call has a connection to itself, and is never resent.
class RespExecutor {
 public:
  RespExecutor(Runtime& runtime, std::string address, std::string password);
  ~RespExecutor();

  // Accepts the operations that TransactionGenerator produces. A failed check has no details.
  void Execute(std::vector<Operation> operations, const CallOptions& options,
               ClientCore::ResultCallback done);
  size_t CountPendingCalls() const;

 private:
  class Link;

  Runtime& runtime_;
  const std::string address_;
  const std::string password_;
  std::list<Link> links_;
};

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_RESP_EXECUTOR_H_
