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

struct EndNews {
  static constexpr std::uint8_t kType = 62;
  std::uint32_t until = 0;

  static void fields(auto& io, auto& self) { io.number(self.until); }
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
  is_recalled_ = lecture.plan.is_recalled;
  others_ = relays_beside(host_of(self_), bulletin);
  voters_.clear();
  for (const auto& [id, host] : bulletin.hosts) {
    if (id.kind == HostKind::kRelay && id != host_of(self_) && !host.is_retired)
      voters_[RelayId{id.number}] = host.offer.address;
  }
  awaited_ = voters_;
}

void EndVote::keep_house(Instant now, const Time& time, bool is_deserted, ServerPort& port) {
  deserted_since_ = is_deserted ? std::min(deserted_since_, now) : kNever;
  unfed_since_ = is_live_ ? kNever : std::min(unfed_since_, now);
  // The one who asks may have been split off, so its own wait shows nothing.
  may_consent_ = unfed_since_ <= now - kGoneAfter;
  // An earlier consent says nothing of this absence, which may be only a split.
  const bool may_ask = deserted_since_ <= now - (kGoneAfter - 2 * kAskingPeriod);
  if (!may_ask) {
    awaited_ = voters_;
    is_time_vouched_for_ = false;
  }
  const bool hears_control = time.control_silence < 2 * kHostReportPeriod;
  is_overdue_ = is_sound_ && time.wall >= until_ + (hears_control ? kLongestWaitForControl : 0s);
  has_controls_time_ = time.is_controls;
  // It may have consented before its restart.
  has_voted_ = has_voted_ || (is_recalled_ && time.wall >= until_);
  if (!end_ && is_won(now)) {
    end_ = until_;
    for (const Address& relay : others_) tell(relay, port);
  }
  if (now < ask_at_) return;
  if (end_ && !others_.empty()) {
    ask_at_ = now + kAskingPeriod;
    tell(others_[(raw(self_) + told_++) % others_.size()], port);
  } else if (is_overdue_ && may_ask) {
    ask_at_ = now + kAskingPeriod;
    for (const auto& [relay, address] : awaited_) send_message(port, address, {}, EndQuestion{});
  }
}

void EndVote::take_end(sys_seconds until) {
  if (!end_ && until_ <= until) end_ = until;
}

void EndVote::tell(const Address& relay, ServerPort& port) const {
  if (end_) send_message(port, relay, {}, EndNews{seconds_of(*end_)});
}

bool EndVote::on_message(const Address& from, ByteView datagram, ServerPort& port) {
  const auto answer = [&](const EndQuestion& /*question*/) {
    if (!is_overdue_ || !may_consent_) return;
    has_voted_ = true;
    send_message(port, from, {}, EndConsent{self_, seconds_of(until_), has_controls_time_});
  };
  const auto count = [&](const EndConsent& consent) {
    if (consent.until != seconds_of(until_)) return;
    awaited_.erase(consent.relay);
    is_time_vouched_for_ = is_time_vouched_for_ || consent.has_controls_time;
  };
  const auto learn = [&](const EndNews& news) { take_end(sys_seconds(news.until * 1s)); };
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  return envelope && (wire::dispatch<EndQuestion>(envelope->message, answer) ||
                      wire::dispatch<EndConsent>(envelope->message, count) ||
                      wire::dispatch<EndNews>(envelope->message, learn));
}

bool EndVote::is_won(Instant now) const {
  return is_overdue_ && awaited_.empty() && (has_controls_time_ || is_time_vouched_for_) &&
         deserted_since_ <= now - kGoneAfter;
}

}  // namespace holdfast::inline control
