#include "control/carriage/end_vote.h"

#include "core/fleet/envelope.h"

namespace holdfast::inline control {
namespace {

// A shorter absence is a dropout in a lecture that overruns.
constexpr Duration kGoneAfter = 10s;
// A control host that answers may lack its database, or be about to store a later end.
constexpr std::chrono::seconds kLongestWaitForControl{30};
constexpr Duration kAskingPeriod = 500ms;

struct EndQuestion {
  static constexpr std::uint8_t kType = 60;

  static void fields(auto& /*io*/, auto& /*self*/) {}
};

struct EndConsent {
  static constexpr std::uint8_t kType = 61;
  RelayId relay{};
  std::uint32_t until = 0;
  bool has_controls_time = false;

  static void fields(auto& io, auto& self) {
    io.number(self.relay);
    io.number(self.until);
    io.flags(self.has_controls_time);
  }
};

std::uint32_t seconds_of(sys_seconds time) {
  return static_cast<std::uint32_t>(time.time_since_epoch().count());
}

}  // namespace

void EndVote::follow(const OpenLecture& lecture, const Bulletin& bulletin) {
  until_ = lecture.booking.until;
  // A control host of release 0.6.0 confirms a change that no relay has.
  is_sound_ = bulletin.ends_listed_from != sys_seconds{};
  is_overdue_ = is_time_vouched_for_ = false;
  awaited_.clear();
  for (const auto& [id, host] : bulletin.hosts) {
    if (id.kind == HostKind::kRelay && id != host_of(self_) && !host.is_retired)
      awaited_[RelayId{id.number}] = host.offer.address;
  }
}

void EndVote::keep_house(Instant now, const Time& time, bool is_deserted, ServerPort& port) {
  deserted_since_ = is_deserted ? std::min(deserted_since_, now) : kNever;
  const bool hears_control = time.control_silence < 2 * kHostReportPeriod;
  is_overdue_ = is_sound_ && time.wall >= until_ + (hears_control ? kLongestWaitForControl : 0s);
  has_controls_time_ = time.is_controls;
  if (!is_overdue_ || !is_deserted || now < ask_at_) return;
  ask_at_ = now + kAskingPeriod;
  for (const auto& [relay, address] : awaited_) send_message(port, address, {}, EndQuestion{});
}

bool EndVote::on_message(const Address& from, ByteView datagram, ServerPort& port) {
  const auto answer = [&](const EndQuestion& /*question*/) {
    if (!is_overdue_) return;
    has_voted_ = true;
    send_message(port, from, {}, EndConsent{self_, seconds_of(until_), has_controls_time_});
  };
  const auto count = [&](const EndConsent& consent) {
    if (consent.until != seconds_of(until_)) return;
    awaited_.erase(consent.relay);
    is_time_vouched_for_ = is_time_vouched_for_ || consent.has_controls_time;
  };
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && (wire::dispatch<EndQuestion>(envelope->message, answer) ||
                      wire::dispatch<EndConsent>(envelope->message, count));
}

bool EndVote::is_won(Instant now) const {
  return is_overdue_ && awaited_.empty() && (has_controls_time_ || is_time_vouched_for_) &&
         deserted_since_ <= now - kGoneAfter;
}

}  // namespace holdfast::inline control
