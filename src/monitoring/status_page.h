// The read-only status page of a controller.
#ifndef PAIRKV_MONITORING_STATUS_PAGE_H_
#define PAIRKV_MONITORING_STATUS_PAGE_H_

#include <thread>
#include <vector>

#include "cluster/connection_options.h"
#include "monitoring/http_server.h"

namespace pairkv {

// A report opens a connection to every node, so it is collected on a thread of its own and cannot
// delay failure detection. Concurrent requests share one report.
class StatusPage {
 public:
  // `loop` must not run after this object is destroyed.
  explicit StatusPage(EventLoop& loop) : loop_(loop) {}

  void Serve(ConnectionSettings settings, HttpServer::Responder respond);

 private:
  EventLoop& loop_;
  std::vector<HttpServer::Responder> responders_;
  std::jthread worker_;
};

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_STATUS_PAGE_H_
