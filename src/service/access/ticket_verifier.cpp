#include "service/access/ticket_verifier.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <random>

#include "control/bulletin/bulletin.h"
#include "service/access/secrets.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

// Nothing if the ticket will do as it is.
std::optional<std::string> pass_for(const VerifiedTicket& verified, const CurrentLecture& lecture,
                                    WallTime now, const AccessSettings& settings) {
  Ticket pass = verified.ticket;
  const auto second = std::chrono::floor<std::chrono::seconds>(now);
  const auto visit_end = second + std::chrono::hours(settings.visit_hours);
  // The doctor's was given by no relay, and is swapped for nothing.
  if (!pass.is_early_pass() || pass.given_at == std::chrono::sys_seconds{}) {
    // A longer pass for a platform's token would outlive the retiring of the platform's key.
    // A link of control's always gets one, which is far quicker to verify.
    if (pass.is_pass || (pass.expires >= visit_end && !verified.is_of_control)) return std::nullopt;
    pass.expires = std::max(pass.expires, visit_end);
  }
  // After that, no relay could tell that the lecture which it waited for has ended.
  if (lecture.id == LectureId{})
    pass.expires = std::min<sys_seconds>(pass.expires, second + kEndListedFor - 1h);
  pass.is_pass = true;
  pass.starts = {};
  // A link for one lecture must not gain the next by way of its pass.
  if (pass.lecture == LectureId{}) pass.given_at = lecture.arrival.value_or(second + lecture.clock_ahead);
  // A recorder may not know when the last lecture ended.
  if (lecture.arrival && pass.latest_start(lecture) == sys_seconds::max()) pass.made_at = pass.link_ends = {};
  pass.lecture = lecture.id;
  return sign_ticket(pass, verified.pass_key);
}

}  // namespace

// What the verifiers of one relay share.
struct TicketVerifier::Common {
  void set_keys(std::shared_ptr<const Keyring> newer) {
    const std::lock_guard lock(mutex);
    if (keys && keys->settings().asks_for_tickets() != newer->settings().asks_for_tickets()) {
      throw std::runtime_error("access.signing_keys: turning tickets on or off takes a restart");
    }
    keys = std::move(newer);
  }

  std::shared_ptr<const Keyring> current_keys() {
    const std::lock_guard lock(mutex);
    return keys;
  }

  tl::expected<VerifiedTicket, TicketFault> verify(const Keyring& with, std::string_view text,
                                                   std::string_view stream, CurrentLecture lecture,
                                                   WallTime now) {
    auto verified = with.verify(text, stream, lecture, std::chrono::floor<std::chrono::seconds>(now));
    if (!verified) return tl::unexpected(refuse(verified.error()));
    if (is_revoked(verified->ticket, *revocations.load()))
      return tl::unexpected(refuse(TicketFault::kRevoked));
    return verified;
  }

  [[nodiscard]] WallTime time_at(WallTime own) const {
    const WallTime origin = campus_origin;
    return origin == WallTime{} ? own : origin + monotonic_now().time_since_epoch();
  }

  TicketFault refuse(TicketFault fault) {
    ++refusals.at(static_cast<std::size_t>(fault));
    return fault;
  }

  std::array<std::atomic<std::uint64_t>, kTicketFaultCount> refusals{};
  std::atomic<std::shared_ptr<const Revocations>> revocations{std::make_shared<Revocations>()};
  std::atomic<WallTime> campus_origin;
  std::mutex mutex;
  std::shared_ptr<const Keyring> keys;
};

class TicketVerifier::State : public std::enable_shared_from_this<State> {
 public:
  State(std::string stream, std::shared_ptr<Common> common)
      : stream_(std::move(stream)), common_(std::move(common)) {}

  JoinDecision join(WallTime now, CurrentLecture lecture, std::string_view text, TabKey tab) {
    const auto keys = current_keys();
    if (!keys->settings().asks_for_tickets()) return {};
    const auto verified = common_->verify(*keys, text, stream_, lecture, now);
    if (!verified && verified.error() == TicketFault::kNotYetValid) {
      // A platform's token may name the lecture after this one.
      const auto early = keys->verify(text, stream_, {}, std::chrono::floor<std::chrono::seconds>(now));
      if (early && early->is_of_platform) {
        return {verified.error(),
                pass_for(*early, {early->ticket.lecture}, now, keys->settings()).value_or("")};
      }
    }
    if (!verified) return {verified.error()};
    // A browser is not told why a WebTransport session failed, so the cap is explained here.
    if (const std::lock_guard lock(mutex_); is_at_cap(verified->ticket.holder, tab)) {
      return {refuse(TicketFault::kTooManyConnections)};
    }
    return {.pass = pass_for(*verified, lecture, now, keys->settings()).value_or(std::string(text))};
  }

  ConnectDecision connect(WallTime now, CurrentLecture lecture, std::string_view text, TabKey tab) {
    const auto keys = current_keys();
    if (!keys->settings().asks_for_tickets()) return {};
    const auto verified = common_->verify(*keys, text, stream_, lecture, now);
    if (!verified) return {verified.error()};
    const std::string holder = student_named_by(verified->ticket.holder);
    Bearer bearer{ids_of(verified->ticket), verified->ticket.since(), verified->ticket.latest_start(lecture),
                  holder, verified->ticket.is_of_instructor};
    if (holder.empty()) return {.bearer = std::move(bearer)};
    const std::lock_guard lock(mutex_);
    if (is_at_cap(holder, tab)) return {refuse(TicketFault::kTooManyConnections)};
    ++connections_[holder];
    bearer.device = device_of(holder, tab == TabKey{} ? TabKey{++without_tab_} : tab);
    return {.hold = TicketHold(this, [self = shared_from_this(), holder](void*) { self->release(holder); }),
            .bearer = std::move(bearer)};
  }

  void bar(HolderRoll::Barred holders) {
    const std::lock_guard lock(mutex_);
    barred_ = std::move(holders);
  }

  std::uint32_t max_devices() const { return current_keys()->settings().max_devices; }

 private:
  std::shared_ptr<const Keyring> current_keys() const { return common_->current_keys(); }

  HoldersDevice device_of(const std::string& holder, TabKey tab) const {
    return {HolderTag{fingerprint(stream_, holder)}, static_cast<DeviceTag>(raw(tab))};
  }

  bool is_at_cap(const std::string& holder, TabKey tab) const {
    const auto held = connections_.find(holder);
    if (held != connections_.end() && held->second >= max_devices() * kConnectionsPerDevice) return true;
    const HoldersDevice device = device_of(holder, tab);
    const auto but_for = barred_.find(device.holder);
    return but_for != barred_.end() && std::ranges::count(but_for->second, device.tag) == 0;
  }

  void release(const std::string& holder) {
    const std::lock_guard lock(mutex_);
    if (--connections_[holder] == 0) connections_.erase(holder);
  }

  TicketFault refuse(TicketFault fault) { return common_->refuse(fault); }

  const std::string stream_;
  const std::shared_ptr<Common> common_;
  std::mutex mutex_;  // guards what follows, and is never held while a signature is checked
  HolderRoll::Barred barred_;
  std::uint64_t without_tab_ = std::random_device()();
  std::map<std::string, std::uint32_t> connections_;  // by holder; no larger than the relay's connections
};

TicketVerifier::TicketVerifier(const RelaySettings& settings, const TicketVerifier* sibling)
    : common_(sibling == nullptr ? std::make_shared<Common>() : sibling->common_),
      state_(std::make_shared<State>(settings.server.stream, common_)) {
  if (sibling == nullptr) reload(Keyring(settings.access, settings.server.fleet_secret));
}

TicketVerifier::~TicketVerifier() = default;

void TicketVerifier::reload(const Keyring& keys) {
  common_->set_keys(std::make_shared<const Keyring>(keys));
}

void TicketVerifier::refuse(std::shared_ptr<const Revocations> revocations) {
  common_->revocations = std::move(revocations);
}

void TicketVerifier::go_by_campus_time(WallTime origin) {
  common_->campus_origin = origin;
}

JoinDecision TicketVerifier::join(WallTime now, CurrentLecture lecture, std::string_view ticket,
                                  TabKey tab) const {
  return state_->join(common_->time_at(now), lecture, ticket, tab);
}

ConnectDecision TicketVerifier::connect(WallTime now, CurrentLecture lecture, std::string_view ticket,
                                        TabKey tab) {
  return state_->connect(common_->time_at(now), lecture, ticket, tab);
}

EarlyDecision TicketVerifier::come_early(WallTime now, std::string_view ticket, LectureId last) const {
  now = common_->time_at(now);
  const std::string stream = claimed_stream(ticket).value_or("");
  const auto keys = common_->current_keys();
  auto verified = common_->verify(*keys, ticket, stream, {}, now);
  if (!verified) return {verified.error()};
  if (stream.empty()) return {common_->refuse(TicketFault::kWrongStream)};
  const LectureId only = verified->ticket.lecture;
  // A link's times say which lectures it is for, and those of a platform's token do not.
  if (!verified->is_of_platform) return {.only = only};
  if (only == LectureId{}) verified->ticket.follows = last;
  return {.only = only, .pass = pass_for(*verified, {only}, now, keys->settings()).value_or("")};
}

void TicketVerifier::bar(HolderRoll::Barred holders) {
  state_->bar(std::move(holders));
}

std::uint32_t TicketVerifier::max_devices() const {
  return state_->max_devices();
}

std::uint64_t TicketVerifier::refusals(TicketFault fault) const {
  return common_->refusals.at(static_cast<std::size_t>(fault));
}

}  // namespace holdfast::inline service
