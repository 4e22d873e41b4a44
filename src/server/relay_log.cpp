#include "server/relay_log.h"

#include <utility>

#include "page/support_code.h"
#include "server/log.h"

namespace holdfast {
namespace {

constexpr Duration kPatience = 3s;
constexpr Duration kWarningPeriod = 30s;
constexpr Duration kRefusalLinePeriod = 5s;

const char* name_of(VisitEnd end) {
  switch (end) {
    case VisitEnd::kLeft:
      return "left";
    case VisitEnd::kClosed:
      return "closed";
    case VisitEnd::kSilent:
      return "silent";
    case VisitEnd::kReplaced:
      return "replaced";
    case VisitEnd::kMalformed:
      return "malformed";
    case VisitEnd::kFlooded:
      return "flooded";
  }
  return "unknown";
}

const char* explain_cut_off(std::optional<RefusalReason> rejection) {
  if (rejection == RefusalReason::kVersion) return "it speaks another protocol version";
  if (rejection == RefusalReason::kUnknownStream) return "its stream has another name";
  return "no answer: check that it runs, that UDP reaches it, and the fleet secret";
}

}  // namespace

RelayLog::RelayLog(Instant now, RelayId relay, std::string encoder)
    : relay_(relay), encoder_(std::move(encoder)), next_warning_(now + kPatience) {}

void RelayLog::visit_ended(const Visit& visit) {
  ++visits_[visit.end];
  log_event(LogLevel::kInfo, "visit",
            {{"support_code", support_code(visit.viewer)},
             {"relay", raw(relay_)},
             {"transport", visit.carrier == Carrier::kWebSocket ? "websocket" : "webtransport"},
             {"seconds", to_seconds(visit.length)},
             {"round_trip_ms", to_seconds(visit.round_trip) * 1000},
             {"loss_percent", visit.loss * 100},
             {"freezes", visit.freezes},
             {"end", name_of(visit.end)}});
}

void RelayLog::observe(Instant now, const RelayStatus& status, std::uint32_t cpu_seats) {
  if (status.attached && parent_ != status.parent) {
    parent_ = status.parent;
    next_warning_ = now;
    log_event(
        LogLevel::kInfo, "attached",
        {{"relay", raw(relay_)},
         {"parent", status.parent == kRoot ? "encoder" : "relay " + std::to_string(raw(status.parent))}});
    if (!std::exchange(has_attached_, true)) {
      announce({{"attached", raw(relay_)}});
    }
  }
  if (!status.attached && now >= next_warning_) {
    parent_.reset();
    next_warning_ = now + kWarningPeriod;
    log_event(LogLevel::kWarn, "cut off from the encoder",
              {{"relay", raw(relay_)}, {"encoder", encoder_}, {"cause", explain_cut_off(status.rejection)}});
  }
  if (status.own.refusals != logged_refusals_ && now >= next_refusal_line_) {
    next_refusal_line_ = now + kRefusalLinePeriod;
    log_event(LogLevel::kWarn, "joins refused",
              {{"relay", raw(relay_)},
               {"count", status.own.refusals - std::exchange(logged_refusals_, status.own.refusals)},
               {"viewers", status.own.members + status.own.guests},
               {"cpu_seats", cpu_seats}});
  }
}

std::vector<Figure> RelayLog::figures() const {
  std::vector<Figure> figures;
  figures.reserve(visits_.size());
  for (const auto& [end, count] : visits_) {
    figures.push_back(
        {"relay_visits_total", "Visits that have ended", static_cast<double>(count), "end", name_of(end)});
  }
  return figures;
}

}  // namespace holdfast
