#include "monitoring/status_page.h"

#include "cluster/status_macros.h"
#include "monitoring/status_format.h"

namespace pairkv {
namespace {

absl::StatusOr<std::string> RenderPage(const ConnectionSettings& settings) {
  PAIRKV_TRY_VALUE(probe, ClusterProbe::Create(settings));
  PAIRKV_TRY_VALUE(report, CollectStatusReport(probe));
  return FormatStatusHtml(report);
}

}  // namespace

void StatusPage::Serve(ConnectionSettings settings, HttpServer::Responder respond) {
  if (responders_.size() >= HttpServer::kMaxConnectionCount) {
    respond({503, "too many requests wait for the status page\n"});
    return;
  }
  responders_.push_back(std::move(respond));
  if (responders_.size() > 1) return;
  worker_ = std::jthread([this, settings = std::move(settings)] {
    const absl::StatusOr<std::string> page = RenderPage(settings);
    HttpResponse response = page.ok() ? HttpResponse{200, *page, "text/html; charset=utf-8"}
                                      : HttpResponse{503, std::string(page.status().message())};
    loop_.Post([this, response = std::move(response)] {
      for (const HttpServer::Responder& responder : std::exchange(responders_, {})) {
        responder(response);
      }
    });
  });
}

}  // namespace pairkv
