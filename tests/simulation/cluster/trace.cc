#include "tests/simulation/cluster/trace.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "absl/strings/escaping.h"
#include "protocol/client_messages.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {
namespace {

constexpr size_t kMaxTracedPayloadBytes = 96;

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const Simulation& simulation) : simulation_(simulation) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const SimProcess* process = SimProcess::GetRunningProcess();
    simulation_.Trace("== log {}: {}", process != nullptr ? process->name() : "-", message.payload);
  }
  void flush_() override {}

  const Simulation& simulation_;
};

std::string FormatMember(const Member& member) {
  return member.node == kNoNode ? "none"
                                : fmt::format("node{}#{}", member.node, member.incarnation);
}

std::string EscapePayload(std::string_view payload) {
  return absl::CHexEscape(std::string(payload.substr(0, kMaxTracedPayloadBytes)));
}

std::string FormatPayload(const SimFrame& frame) {
  if (Request request; frame.type == Request::kType && Decode(frame.payload, request)) {
    return fmt::format("request id={} kind={} mode={} bucket={} epoch={} {}", request.id,
                       static_cast<int>(request.kind), static_cast<int>(request.mode),
                       request.bucket, request.epoch, EscapePayload(request.body));
  }
  if (Reply reply; frame.type == Reply::kType && Decode(frame.payload, reply)) {
    return fmt::format("reply id={} code={} map={} {}", reply.id, static_cast<int>(reply.code),
                       reply.map_version, EscapePayload(reply.body));
  }
  return fmt::format("type={} bytes={} {}", static_cast<int>(frame.type), frame.payload.size(),
                     EscapePayload(frame.payload));
}

}  // namespace

std::string FormatRoute(const Route& route) {
  std::string text =
      fmt::format("bucket={} epoch={} primary={} backup={}", route.bucket, route.epoch,
                  FormatMember(route.primary), FormatMember(route.backup));
  if (!route.is_active) {
    text += fmt::format(" inactive source={} holders={},{}", FormatMember(route.source()),
                        FormatMember(route.first_holder), FormatMember(route.second_holder));
  }
  if (const Base& base = route.base; route.has_base()) {
    text += fmt::format(" base={}@{}:{}{}", FormatMember(base.member), base.position.marker_epoch,
                        base.position.index, base.is_second_holder_log_only ? " log_only" : "");
  }
  if (route.has_early_backup()) text += " early=" + FormatMember(route.early_backup);
  if (route.has_suffix_holder()) text += " suffix_holder=" + FormatMember(route.suffix_holder);
  if (route.move_source != kNoNode) {
    text += fmt::format(" move=node{}>{}", route.move_source, FormatMember(route.move_target));
  }
  return text;
}

void TraceMapDelta(const Simulation& simulation, const MapDelta& delta) {
  for (const NodeInfo& info : delta.nodes) {
    simulation.Trace("== map {}: {} is {}", delta.version,
                     FormatMember({info.node, info.incarnation}), info.is_up ? "up" : "down");
  }
  for (const Route& route : delta.routes) {
    simulation.Trace("== map {}: {}", delta.version, FormatRoute(route));
  }
}

void TraceFrame(const Simulation& simulation, const SimFrame& frame, FrameAction action) {
  const std::string_view label = action == FrameAction::kHold   ? "== hold "
                                 : action == FrameAction::kDrop ? "== drop "
                                                                : "";
  simulation.Trace("{}{}>{} {}", label, frame.sender, frame.receiver, FormatPayload(frame));
}

ScopedLogCapture::ScopedLogCapture(const Simulation& simulation) {
  auto logger = std::make_shared<spdlog::logger>("", std::make_shared<TraceSink>(simulation));
  logger->set_level(simulation.is_tracing() ? spdlog::level::debug : spdlog::level::off);
  spdlog::set_default_logger(std::move(logger));
}

ScopedLogCapture::~ScopedLogCapture() { spdlog::default_logger()->sinks().clear(); }

}  // namespace pairkv
