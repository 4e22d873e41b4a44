#include "service/relay_server/relay_log.h"

#include <cmath>
#include <utility>

#include "service/page/support_code.h"
#include "service/server/log.h"

namespace holdfast::inline service {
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
    case VisitEnd::kStopped:
      return "stopped";
    case VisitEnd::kNoKey:
      return "no_key";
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
  has_lacked_key_ = has_lacked_key_ || visit.end == VisitEnd::kNoKey;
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

void RelayLog::observe(Instant now, const RelayStatus& status) {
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
  // On a campus a lecture's encoders need not run yet, and control judges those that should.
  if (!status.attached && now >= next_warning_ && !encoder_.empty()) {
    parent_.reset();
    next_warning_ = now + kWarningPeriod;
    log_event(LogLevel::kWarn, "cut off from the encoder",
              {{"relay", raw(relay_)}, {"encoder", encoder_}, {"cause", explain_cut_off(status.rejection)}});
  }
  if (!status.draining) observe_capacity(now, status);
}

void RelayLog::observe_capacity(Instant now, const RelayStatus& status) {
  const Capacity capacity = status.capacity;
  const auto log = [&](LogLevel level, const char* event, std::uint32_t refused) {
    const bool lacked_key = refused > 0 && std::exchange(has_lacked_key_, false);
    log_event(
        level, event,
        {{"relay", raw(relay_)},
         {"count", refused},
         {"viewers", status.own.members + status.own.guests},
         {"seats", capacity.seats},
         {"held_seats", status.held_seats},
         {"limit", lacked_key ? "key frames" : limit_name(capacity.limit)},
         {"cure", lacked_key ? "bring back the other encoder or the voters" : how_to_raise(capacity.limit)}});
  };
  const bool is_news = !logged_capacity_ || logged_capacity_->limit != capacity.limit;
  if (is_news && status.attached && now >= next_capacity_line_) {
    logged_capacity_ = capacity;
    next_capacity_line_ = now + kWarningPeriod;
    log(LogLevel::kInfo, "capacity", 0);
  }
  if (!std::exchange(had_slow_link_, status.slow_link_mbps.has_value()) && status.slow_link_mbps) {
    log_event(
        LogLevel::kWarn, "slow link",
        {{"relay", raw(relay_)}, {"mbps", std::lround(*status.slow_link_mbps)}, {"seats", capacity.seats}});
  }
  const bool is_overloaded = status.own.overloaded > 0;
  if (is_overloaded != std::exchange(was_overloaded_, is_overloaded)) {
    log(is_overloaded ? LogLevel::kWarn : LogLevel::kInfo, is_overloaded ? "overloaded" : "overload ended",
        0);
  }
  if (status.own.refusals != logged_refusals_ && now >= next_refusal_line_) {
    next_refusal_line_ = now + kRefusalLinePeriod;
    log(LogLevel::kWarn, "joins refused",
        status.own.refusals - std::exchange(logged_refusals_, status.own.refusals));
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

}  // namespace holdfast::inline service
