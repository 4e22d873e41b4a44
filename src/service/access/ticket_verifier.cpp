#include "service/access/ticket_verifier.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>

#include "service/access/secrets.h"

namespace holdfast::inline service {

class TicketVerifier::State : public std::enable_shared_from_this<State> {
 public:
  explicit State(std::string stream) : stream_(std::move(stream)) {}

  void set_keys(std::shared_ptr<const Keyring> keys) {
    const std::lock_guard lock(mutex_);
    if (keys_ && keys_->settings().signing_keys.empty() != keys->settings().signing_keys.empty()) {
      throw std::runtime_error("access.signing_keys: turning tickets on or off takes a restart");
    }
    keys_ = std::move(keys);
  }

  JoinDecision join(WallTime now, CurrentLecture lecture, std::string_view text) {
    const auto keys = current_keys();
    if (keys->settings().signing_keys.empty()) return {};
    const auto second = std::chrono::floor<std::chrono::seconds>(now);
    const auto verified = keys->verify(text, stream_, lecture, second);
    if (!verified) return {refuse(verified.error())};
    // A browser is not told why a WebTransport session failed, so the cap is explained here.
    if (const std::lock_guard lock(mutex_); is_at_cap(verified->ticket.holder)) {
      return {refuse(TicketFault::kTooManyConnections)};
    }
    Ticket pass = verified->ticket;
    const auto visit_end = second + std::chrono::hours(keys->settings().visit_hours);
    // A longer pass for a platform's token would outlive the retiring of the platform's key.
    if (pass.is_pass || pass.expires >= visit_end) return {.pass = std::string(text)};
    pass.expires = visit_end;
    pass.is_pass = true;
    pass.starts = {};
    // A link for one lecture must not gain the next by way of its pass.
    if (pass.lecture == LectureId{}) pass.given_at = second;
    pass.lecture = lecture.id;
    return {.pass = sign_ticket(pass, verified->pass_key)};
  }

  ConnectDecision connect(WallTime now, CurrentLecture lecture, std::string_view text) {
    const auto keys = current_keys();
    if (keys->settings().signing_keys.empty()) return {};
    const auto verified = keys->verify(text, stream_, lecture, std::chrono::floor<std::chrono::seconds>(now));
    if (!verified) return {refuse(verified.error())};
    const std::string& holder = verified->ticket.holder;
    if (holder.empty()) return {};
    const std::lock_guard lock(mutex_);
    if (is_at_cap(holder)) return {refuse(TicketFault::kTooManyConnections)};
    ++connections_[holder];
    return {.hold = TicketHold(this, [self = shared_from_this(), holder](void*) { self->release(holder); }),
            .holder = tag(holder)};
  }

  void bar(std::vector<HolderTag> holders) {
    std::ranges::sort(holders);
    const std::lock_guard lock(mutex_);
    barred_ = std::move(holders);
  }

  std::uint32_t limit() { return limit_of(*current_keys()); }

  std::uint64_t refusals(TicketFault fault) const { return refusals_.at(static_cast<std::size_t>(fault)); }

 private:
  std::shared_ptr<const Keyring> current_keys() {
    const std::lock_guard lock(mutex_);
    return keys_;
  }

  static std::uint32_t limit_of(const Keyring& keys) {
    return keys.settings().max_devices * kConnectionsPerDevice;
  }

  HolderTag tag(const std::string& holder) const { return HolderTag{fingerprint(stream_, holder)}; }

  bool is_at_cap(const std::string& holder) const {
    const auto held = connections_.find(holder);
    return (held != connections_.end() && held->second >= limit_of(*keys_)) ||
           std::ranges::binary_search(barred_, tag(holder));
  }

  void release(const std::string& holder) {
    const std::lock_guard lock(mutex_);
    if (--connections_[holder] == 0) connections_.erase(holder);
  }

  TicketFault refuse(TicketFault fault) {
    ++refusals_.at(static_cast<std::size_t>(fault));
    return fault;
  }

  const std::string stream_;
  std::array<std::atomic<std::uint64_t>, kTicketFaultCount> refusals_{};
  std::mutex mutex_;  // guards what follows, and is never held while a signature is checked
  std::shared_ptr<const Keyring> keys_;
  std::vector<HolderTag> barred_;
  std::map<std::string, std::uint32_t> connections_;  // by holder; no larger than the relay's connections
};

TicketVerifier::TicketVerifier(const RelaySettings& settings)
    : state_(std::make_shared<State>(settings.server.stream)) {
  reload(Keyring(settings.access, settings.server.fleet_secret));
}

TicketVerifier::~TicketVerifier() = default;

void TicketVerifier::reload(const Keyring& keys) {
  state_->set_keys(std::make_shared<const Keyring>(keys));
}

JoinDecision TicketVerifier::join(WallTime now, CurrentLecture lecture, std::string_view ticket) const {
  return state_->join(now, lecture, ticket);
}

ConnectDecision TicketVerifier::connect(WallTime now, CurrentLecture lecture, std::string_view ticket) {
  return state_->connect(now, lecture, ticket);
}

void TicketVerifier::bar(std::vector<HolderTag> holders) {
  state_->bar(std::move(holders));
}

std::uint32_t TicketVerifier::limit() const {
  return state_->limit();
}

std::uint64_t TicketVerifier::refusals(TicketFault fault) const {
  return state_->refusals(fault);
}

}  // namespace holdfast::inline service
