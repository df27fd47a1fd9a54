// Renders a StatusReport for a terminal or a browser. Both show the same tables.
#ifndef PAIRKV_MONITORING_STATUS_FORMAT_H_
#define PAIRKV_MONITORING_STATUS_FORMAT_H_

#include <string>

#include "monitoring/status_report.h"

namespace pairkv {

std::string FormatStatusText(const StatusReport& report);
// A complete page without scripts, which reloads itself.
std::string FormatStatusHtml(const StatusReport& report);
// Indented, with invalid UTF-8 replaced.
std::string FormatJson(const nlohmann::ordered_json& json);

}  // namespace pairkv

#endif  // PAIRKV_MONITORING_STATUS_FORMAT_H_
