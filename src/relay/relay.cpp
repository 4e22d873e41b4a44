#include "relay/relay.h"

#include <utility>

#include "fleet/children.h"
#include "fleet/holdings.h"
#include "fleet/timing.h"
#include "relay/audience.h"
#include "relay/uplink.h"
#include "relay/voter.h"

namespace holdfast {
namespace {

constexpr Duration kVacancyInterval = 520ms;

}  // namespace

class Relay::Core final : private Uplink::Listener {
 public:
  Core(Instant now, RelayConfig config, RelayHost& host, Recorder& recorder)
      : config_(std::move(config)),
        directory_(Random(config_.seed).fork(1)),
        hall_{config_.id, stream_, directory_, host, recorder},
        admission_(config_, stream_, directory_),
        membership_(stream_, recorder),
        audience_(config_, hall_, admission_, membership_),
        upward_(host, recorder),
        children_(now, config_.id, config_.stream, Random(config_.seed).fork(2), stream_.cache, directory_,
                  host, recorder),
        uplink_(config_, stream_, directory_, *this, upward_, host, recorder),
        voter_(now, config_.id) {
    update_welcome(now);
  }

  // Every input comes through here, so that a relay that stood still past its lease acts on nothing old.
  Audience& audience(Instant now) {
    uplink_.check_lease(now);
    return audience_;
  }

  void on_server_message(Instant now, const Address& from, ByteView message) {
    uplink_.check_lease(now);
    const std::optional<Envelope> envelope = Envelope::open(message);
    if (!envelope || uplink_.on_message(now, from, *envelope)) return;
    wire::dispatch<wire::KeyClaim>(envelope->message, [&](const wire::KeyClaim& claim) {
      const std::optional<wire::KeyConsent> consent = voter_.on_claim(now, claim, stream_.bulletin.run);
      if (consent && now >= upward_.ready_at(from, Upward::kUrgent)) upward_.send(now, from, {}, *consent);
    });
    children_.on_message(now, from, *envelope);
    requests_changed_ = true;
  }

  Instant poll(Instant now) {
    census_.on_running(now);
    uplink_.check_lease(now);
    if (now >= children_.deadline()) {
      wire::Bulletin bulletin = stream_.bulletin;
      bulletin.source_now = stream_.clock.at(now);
      children_.poll(now, bulletin, uplink_.place(now));
      audience_.charge_egress(now, children_.take_sent_bytes());
    }
    const bool is_review_due = now >= next_review_at_;
    if (std::exchange(has_new_frame_, false) || is_review_due) {
      audience_.replan(now);
      requests_changed_ = true;
    }
    audience_.poll(now);
    if (is_review_due) review(now);
    if (std::exchange(requests_changed_, false) || audience_.requests().key) {
      uplink_.set_requests(now, children_.requests(now, audience_.requests()));
    }
    uplink_.poll(now);
    if (now >= next_review_at_) review(now);  // it has just moved to another parent
    return std::min({next_review_at_, children_.deadline(), audience_.deadline(), uplink_.deadline()});
  }

  void set_cpu_budget(CpuBudget budget) { admission_.set_cpu_budget(budget); }
  void set_encoders(std::vector<Address> encoders) {
    if (std::exchange(config_.encoders, std::move(encoders)) != config_.encoders) uplink_.on_encoders_moved();
  }
  void set_contact(std::string contact) { config_.contact = std::move(contact); }

  void drain(Instant now) {
    uplink_.check_lease(now);
    hall_.draining = true;
    admission_.close();
    update_welcome(now);
    children_.ask_all_to_move();
    vouch_for_viewers();
  }

  [[nodiscard]] RelayStatus status(Instant now) const {
    RelayStatus status{
        .attached = uplink_.is_attached() && !stream_.is_cut_off(now),
        .starved = stream_.is_starved(now),
        .has_spare_parent = uplink_.has_spare(),
        .draining = hall_.draining,
        .rejection = uplink_.rejection(),
        .parent = uplink_.parent(),
        .source = stream_.bulletin.source,
        .common_age = stream_.cache.spine_age(stream_.bulletin.common, stream_.clock.at(now)),
        .capacity = admission_.capacity(),
        .own = own_load(now),
        .fleet = stream_.bulletin.fleet,
        .census = census_.take(now, audience_.seats()),
        .uplink_loss = uplink_.loss(),
        .failed_parents = uplink_.failed_parents(),
        .children = static_cast<std::uint32_t>(std::ranges::count_if(
            children_.list(),
            [](const auto& child) { return child->attach().role != wire::ChildRole::kFollower; })),
        .connections = static_cast<std::uint32_t>(audience_.connections()),
        .stream_cap_mbps = stream_.bulletin.max_kbps / 1000.0,
        .stream_bytes = stream_.received_bytes,
        .redirects = audience_.redirects(),
        .sent_bytes = hall_.sent_bytes,
        .repair_bytes = hall_.repair_bytes,
        .dropped_connections = audience_.dropped_connections()};
    // A copy, so that looking does not change the relay's own draws.
    for (wire::Offer& offer : Directory(directory_).pick(3, config_.id)) {
      status.other_relays.push_back(std::move(offer.contact));
    }
    return status;
  }

 private:
  void on_attached(Instant now) override {
    update_welcome(now);
    next_review_at_ = std::max(now, last_report_at_ + kReportInterval);
  }

  void on_moved(Instant now) override {
    membership_.carry_over(audience_.seats());
    // A late referral may have led it to its own descendant, and a ring of relays would not be counted.
    if (uplink_.parent() != kRoot) children_.ask_counted_to_move();
    next_review_at_ = now;
  }

  // Its descendants have not been counted either.
  void on_detached(Instant now) override {
    update_welcome(now);
    children_.dismiss_counted();
    membership_.end_session(audience_.seats());
  }

  void on_new_epoch() override { membership_.end_epoch(audience_.seats()); }
  void on_new_run(Instant now) override { children_.hurry_beacons(now); }

  void update_welcome(Instant now) {
    children_.set_welcome(
        {.counted = !hall_.draining && uplink_.is_attached() && !uplink_.is_failing(now),
         .spares = !hall_.draining && admission_.has_room_for_child(audience_.seats().size()),
         .followers = !hall_.draining});
  }

  void on_frame(Instant /*now*/, const SharedFrame& frame) override {
    children_.on_frame(frame);
    has_new_frame_ = true;
  }

  void on_sound(Instant now) override {
    children_.send_sound(now);
    for (Seat* seat : audience_.seats()) seat->send_sound(now);
  }

  void vouch_for_viewers() {
    for (const Seat* seat : audience_.seats()) {
      if (seat->is_keyed()) hall_.recorder.record({.kind = EventKind::kHandedOver, .viewer = seat->viewer()});
    }
  }

  void review(Instant now) {
    next_review_at_ = now + kReportInterval;
    admission_.review(now, audience_.seats().size(), own_load(now).lossy, children_.list().size());
    stream_.deepest_level = admission_.deepest_level();
    update_welcome(now);
    uplink_.set_subtree(children_.load(now).relays + 1);
    if (!uplink_.is_attached()) return;
    if (uplink_.has_lost_members(now)) {
      membership_.drop_all(audience_.seats());
      children_.dismiss_counted();
    }
    if (now >= next_vacancy_at_) {
      next_vacancy_at_ = now + kVacancyInterval;
      const wire::Offer own{config_.id, admission_.free_seats(audience_.seats().size()), config_.contact,
                            directory_.here()};
      uplink_.send_vacancy(children_.pick_vacancy(now, own));
    }
    const Tally tally = children_.tally(now, stream_.clock.at(now),
                                        membership_.review(now, audience_.seats()), stream_.lag_limit);
    wire::Report report{.epoch = stream_.cache.epoch(),
                        .holdings = tally.holdings,
                        .load = children_.load(now),
                        .takes_children = admission_.has_room_for_child(audience_.seats().size())};
    report.load += own_load(now);
    last_report_at_ = now;
    uplink_.send_report(now, std::move(report), membership_.view(), tally.cited.size(),
                        [&] { children_.record_citations(tally); });
  }

  [[nodiscard]] Load own_load(Instant now) const {
    Load load = admission_.load(now, audience_.seats().size());
    load.freezes = hall_.freezes;
    for (const Seat* seat : audience_.seats()) {
      ++(seat->is_member() ? load.members : load.guests);
      if (seat->path().whole_loss() > 0.05) ++load.lossy;
    }
    return load;
  }

  RelayConfig config_;
  Stream stream_;
  Directory directory_;
  Hall hall_;
  Admission admission_;
  Membership membership_;
  Audience audience_;
  CensusTaker census_;
  Upward upward_;
  Children children_;
  Uplink uplink_;
  Voter voter_;
  Instant next_review_at_ = kLongAgo;
  Instant last_report_at_ = kLongAgo;
  Instant next_vacancy_at_ = kLongAgo;
  bool has_new_frame_ = false;
  bool requests_changed_ = false;
};

Relay::Relay(Instant now, const RelayConfig& config, RelayHost& host, Recorder& recorder)
    : core_(std::make_unique<Core>(now, config, host, recorder)) {}

Relay::~Relay() = default;

void Relay::on_server_message(Instant now, const Address& from, ByteView message) {
  core_->on_server_message(now, from, message);
}

void Relay::on_viewer_opened(Instant now, ConnectionId connection, Carrier carrier) {
  core_->audience(now).on_opened(now, connection, carrier);
}

void Relay::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  core_->audience(now).on_message(now, connection, message);
}

void Relay::on_viewer_closed(Instant now, ConnectionId connection) {
  core_->audience(now).on_closed(now, connection);
}

Instant Relay::poll(Instant now) {
  return core_->poll(now);
}

void Relay::set_cpu_budget(CpuBudget budget) {
  core_->set_cpu_budget(budget);
}

void Relay::set_encoders(std::vector<Address> encoders) {
  core_->set_encoders(std::move(encoders));
}

void Relay::set_contact(std::string contact) {
  core_->set_contact(std::move(contact));
}

void Relay::drain(Instant now) {
  core_->drain(now);
}

RelayStatus Relay::status(Instant now) const {
  return core_->status(now);
}

}  // namespace holdfast
