#include "core/relay/relay.h"

#include <utility>

#include "core/fleet/children.h"
#include "core/fleet/holdings.h"
#include "core/fleet/timing.h"
#include "core/relay/uplink/uplink.h"
#include "core/relay/uplink/voter.h"
#include "core/relay/uplink/whereabouts.h"
#include "core/relay/viewer_connections.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kCapacityOfferInterval = 520ms;
// Children may have the whole link for this long, which viewers have in hand.
constexpr Duration kLongestBurstToChildren = 60ms;
// With no encoder, no other relay takes a viewer over. By then its session has ended too.
constexpr Duration kNothingToServeAfter = 3s;

std::vector<wire::Offer> offers_of(const std::vector<ListedContact>& listed) {
  std::vector<wire::Offer> offers;
  offers.reserve(listed.size());
  for (const auto& [id, site, contact] : listed) offers.push_back({id, 1, contact, locate(site, {})});
  return offers;
}

}  // namespace

class Relay::Core final : private Uplink::Listener {
 public:
  Core(Instant now, RelayConfig config, RelayHost& host, Recorder& recorder)
      : config_(std::move(config)),
        directory_(Random(config_.seed).fork(1), offers_of(config_.listed)),
        context_{config_.id, stream_, directory_, host, recorder},
        admission_(config_, stream_, directory_),
        membership_(stream_, recorder),
        viewers_(config_, context_, admission_, membership_),
        upward_(host, recorder),
        children_(now, config_.id, config_.stream, Random(config_.seed).fork(2), stream_.cache, directory_,
                  host, recorder),
        uplink_(config_, stream_, directory_, *this, upward_, host, recorder),
        voter_(now, config_.id) {
    for (const Address& encoder : config_.encoders) {
      whereabouts_.emplace_back(config_.stream, config_.id, static_cast<std::uint8_t>(whereabouts_.size()),
                                encoder);
    }
    update_welcome(now);
  }

  // Every input comes through here, so that a relay that stood still past its lease acts on nothing old.
  ViewerConnections& viewers(Instant now) {
    uplink_.check_lease(now);
    return viewers_;
  }

  void on_server_message(Instant now, const Address& from, ByteView message) {
    uplink_.check_lease(now);
    const std::optional<Envelope> envelope = Envelope::open(message);
    if (!envelope || uplink_.on_message(now, from, *envelope)) return;
    wire::dispatch<wire::VoteRequest>(envelope->message, [&](const wire::VoteRequest& vote_request) {
      const std::optional<wire::KeyConsent> consent =
          voter_.on_vote_request(now, vote_request, stream_.stream_status.run);
      if (consent && now >= upward_.ready_at(from, Upward::kUrgent)) upward_.send(now, from, {}, *consent);
    });
    wire::dispatch<wire::MoveAnswer>(envelope->message, [&](const wire::MoveAnswer& answer) {
      if (answer.move.index < whereabouts_.size())
        whereabouts_[answer.move.index].on_answer(now, from, answer);
      follow_moves();
    });
    children_.set_footing(uplink_.footing());
    children_.on_message(now, from, *envelope);
    requests_changed_ = true;
  }

  Instant poll(Instant now) {
    if (!stream_.is_cut_off(now)) census_.on_running(now);
    uplink_.check_lease(now);
    if (now >= children_.deadline()) {
      wire::StreamStatus stream_status = stream_.stream_status;
      stream_status.source_now = stream_.clock.at(now);
      share_link(now);
      children_.poll(now, stream_status, uplink_.place(now));
      const std::uint64_t sent = children_.take_sent_bytes();
      viewers_.charge_egress(now, sent);
      sent_to_children_ += sent;
    }
    const bool is_review_due = now >= next_review_at_;
    if (std::exchange(has_new_frame_, false) || is_review_due) {
      viewers_.replan(now);
      requests_changed_ = true;
    }
    viewers_.poll(now);
    if (is_review_due) review(now);
    if (std::exchange(requests_changed_, false) || viewers_.requests().key) {
      uplink_.set_requests(now, children_.requests(now, viewers_.requests()));
    }
    Instant moves_due = kNever;
    for (Whereabouts& each : whereabouts_) {
      if (now >= each.deadline())
        each.poll(now, uplink_.parent_relays(), stream_.stream_status.fleet.relays, upward_);
      moves_due = std::min(moves_due, each.deadline());
    }
    uplink_.poll(now);
    if (now >= next_review_at_) review(now);  // it has just moved to another parent
    return std::min(
        {next_review_at_, children_.deadline(), viewers_.deadline(), uplink_.deadline(), moves_due});
  }

  void set_cpu_budget(CpuBudget budget) { admission_.set_cpu_budget(budget); }
  void set_encoders(const std::vector<Address>& named) {
    for (std::size_t index = 0; index < named.size(); ++index)
      whereabouts_.at(index).on_name_changed(named[index], config_.unix_time());
    follow_moves();
  }
  [[nodiscard]] const std::vector<Address>& encoders() const { return config_.encoders; }
  void set_listed_relays(std::vector<Address> relays) { uplink_.set_listed_relays(std::move(relays)); }
  void set_contact(std::string contact) { config_.contact = std::move(contact); }
  void set_reachable(bool is_reachable) { admission_.set_reachable(is_reachable); }

  void drain(Instant now) {
    uplink_.check_lease(now);
    admission_.close();
    update_welcome(now);
    children_.ask_relays_to_move();
  }

  [[nodiscard]] const Children& children() const { return children_; }
  [[nodiscard]] std::span<Seat* const> seats() const { return viewers_.seats(); }
  [[nodiscard]] const Stream& stream() const { return stream_; }
  Upward& upward() { return upward_; }

  [[nodiscard]] RelayStatus status(Instant now) const {
    RelayStatus status{
        .attached = uplink_.is_attached() && !stream_.is_cut_off(now),
        .starved = stream_.is_starved(now),
        .has_spare_parent = uplink_.has_spare(),
        .draining = admission_.is_closed(),
        .rejection = uplink_.rejection(),
        .parent = uplink_.parent(),
        .parent_address = uplink_.parent_address(),
        .source = stream_.stream_status.source,
        .common_age = stream_.common_age(now),
        .capacity = admission_.capacity(),
        .slow_link_mbps = admission_.slow_link_mbps(),
        .may_be_viewers_link = admission_.may_be_viewers_link(),
        .own = own_load(now),
        .fleet = stream_.stream_status.fleet,
        .census = census_.take(now, viewers_.seats()),
        .uplink_loss = uplink_.loss(),
        .delivery = uplink_.delivery(),
        .failed_parents = uplink_.failed_parents(),
        .children = static_cast<std::uint32_t>(std::ranges::count_if(
            children_.list(),
            [](const auto& child) { return child->attach().role != wire::ChildRole::kFollower; })),
        .connections = static_cast<std::uint32_t>(viewers_.connections()),
        .only_counted = static_cast<std::uint32_t>(viewers_.only_counted()),
        .stream_cap_mbps = stream_.stream_status.max_kbps / 1000.0,
        .stream_bytes = stream_.received_bytes,
        .redirects = viewers_.redirects(),
        .sent_bytes = context_.sent_bytes,
        .repair_bytes = context_.repair_bytes,
        .dropped_connections = viewers_.dropped_connections()};
    const bool is_empty = viewers_.seats().size() + status.only_counted + status.children == 0;
    status.drained = status.draining && (is_empty || now - stream_.heard_at > kNothingToServeAfter);
    // A copy, so that looking does not change the relay's own draws.
    for (wire::Offer& offer : Directory(directory_).pick(3, config_.id)) {
      status.other_relays.push_back(std::move(offer.contact));
    }
    return status;
  }

 private:
  void follow_moves() {
    const std::vector<Address> before = config_.encoders;
    std::ranges::transform(whereabouts_, config_.encoders.begin(), &Whereabouts::address);
    uplink_.on_encoders_moved(before);
  }

  void on_attached(Instant now) override {
    update_welcome(now);
    next_review_at_ = std::max(now, last_report_at_ + kReportInterval);
  }

  void on_moved(Instant now) override {
    membership_.carry_over(viewers_.attendees());
    // The root finds them a shallower place.
    if (uplink_.parent() != kRoot) shed_children();
    next_review_at_ = now;
  }

  [[nodiscard]] bool counts_children() const override { return children_.counts_any(); }
  void shed_children() override { children_.ask_counted_to_move(); }

  // Its descendants have not been counted either.
  void on_detached(Instant now) override {
    update_welcome(now);
    children_.dismiss_counted();
    membership_.end_session(viewers_.attendees());
    forget_keys();
  }

  void on_new_epoch() override {
    membership_.end_epoch(viewers_.attendees());
    has_new_frame_ = true;  // so that no request of the old epoch is passed on
  }
  void on_new_run(Instant now) override { children_.hurry_beacons(now); }

  void update_welcome(Instant now) {
    children_.set_welcome(
        {.counted = !admission_.is_closed() && uplink_.is_attached() && !uplink_.is_failing(now),
         .only_referred = stream_.is_cut_off(now),
         .spares = admission_.has_room_for_child(viewers_.seats().size()),
         .followers = true});
  }

  // A starved relay's viewers need nothing, and wait for the encoder that it may be feeding.
  void share_link(Instant now) {
    constexpr double kBytesPerMbit = 1e6 / 8;
    children_.set_share(
        now,
        admission_.mbps_for_children(stream_.is_starved(now) ? 0 : viewers_.seats().size()) * kBytesPerMbit,
        config_.egress_mbps * kBytesPerMbit * to_seconds(kLongestBurstToChildren));
  }

  void on_frame(Instant /*now*/, const SharedFrame& frame) override {
    children_.on_frame(frame);
    has_new_frame_ = true;
  }

  void on_sound(Instant now) override {
    children_.send_sound(now);
    for (Seat* seat : viewers_.seats()) seat->send_sound(now);
  }

  void forget_keys() {
    for (Seat* seat : viewers_.seats()) {
      if (membership_.is_lost_with_relay(seat->attendee())) seat->forget_key();
    }
  }

  void review(Instant now) {
    next_review_at_ = now + kReportInterval;
    admission_.measure_link(now, sample_link(now));
    admission_.review(now, viewers_.seats().size(), own_load(now).lossy, children_.list().size());
    stream_.deepest_level = admission_.deepest_level();
    update_welcome(now);
    uplink_.set_subtree(children_.load(now).relays + 1);
    if (!uplink_.is_attached()) return;
    if (uplink_.has_lost_members(now)) {
      membership_.drop_all(viewers_.attendees());
      forget_keys();
      children_.dismiss_counted();
    }
    if (now >= next_capacity_offer_at_) {
      next_capacity_offer_at_ = now + kCapacityOfferInterval;
      const wire::Offer own{config_.id, admission_.offered_seats(viewers_.seats().size()), config_.contact,
                            directory_.here()};
      uplink_.send_capacity_offer(children_.pick_capacity_offer(now, own));
    }
    const Tally tally = children_.tally(now, stream_.clock.at(now),
                                        membership_.review(now, viewers_.attendees()), stream_.lag_limit);
    wire::Report report{.epoch = stream_.cache.epoch(),
                        .holdings = tally.holdings,
                        .load = children_.load(now),
                        .takes_children = admission_.has_room_for_child(viewers_.seats().size())};
    // It may be read too late to keep the members, so no declaration may rest on it.
    if (stream_.is_carrying_members && counts_anyone(tally)) report.holdings.frames.clear();
    report.load += own_load(now);
    keep_lowest(report.load.claims);
    last_report_at_ = now;
    uplink_.send_report(now, std::move(report), membership_.view(), tally.cited.size(),
                        [&] { children_.record_citations(tally); });
  }

  bool counts_anyone(const Tally& tally) {
    return !tally.cited.empty() || std::ranges::any_of(viewers_.attendees(), &Attendee::is_member);
  }

  LinkGauge::Sample sample_link(Instant now) {
    LinkGauge::Sample sample{.upward_queue = uplink_.upward_queue()};
    sample.arrived_bytes = std::exchange(sent_to_children_, 0);
    for (Seat* seat : viewers_.seats()) {
      const std::size_t bytes = seat->take_arrived_bytes();
      sample.arrived_bytes += bytes;
      if (bytes == 0) continue;
      sample.viewer_queues.push_back(seat->path().queue());
      if (sample.whole_viewers > 0) continue;
      const Seat::Ration ration = seat->ration(now);
      sample.short_viewers += ration == Seat::Ration::kShort ? 1 : 0;
      sample.whole_viewers += ration == Seat::Ration::kWhole ? 1 : 0;
    }
    return sample;
  }

  [[nodiscard]] Load own_load(Instant now) const {
    Load load = admission_.load(now, viewers_.seats().size());
    load.freezes = context_.freezes;
    for (const Seat* seat : viewers_.seats()) {
      ++(seat->attendee().is_member_anywhere() ? load.members : load.guests);
      if (seat->path().whole_loss() > 0.05) ++load.lossy;
      if (seat->is_lent()) ++load.lent;
    }
    return load;
  }

  RelayConfig config_;
  Stream stream_;
  Directory directory_;
  SeatContext context_;
  Admission admission_;
  Membership membership_;
  ViewerConnections viewers_;
  CensusTaker census_;
  Upward upward_;
  Children children_;
  Uplink uplink_;
  Voter voter_;
  std::vector<Whereabouts> whereabouts_;  // of each encoder
  Instant next_review_at_ = kLongAgo;
  Instant last_report_at_ = kLongAgo;
  Instant next_capacity_offer_at_ = kLongAgo;
  std::uint64_t sent_to_children_ = 0;  // since the last review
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
  core_->viewers(now).on_opened(now, connection, carrier);
}

void Relay::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  core_->viewers(now).on_message(now, connection, message);
}

void Relay::on_viewer_closed(Instant now, ConnectionId connection) {
  core_->viewers(now).on_closed(now, connection);
}

Instant Relay::poll(Instant now) {
  return core_->poll(now);
}

void Relay::set_cpu_budget(CpuBudget budget) {
  core_->set_cpu_budget(budget);
}

void Relay::set_encoders(const std::vector<Address>& named) {
  core_->set_encoders(named);
}

const std::vector<Address>& Relay::encoders() const {
  return core_->encoders();
}

void Relay::set_listed_relays(std::vector<Address> relays) {
  core_->set_listed_relays(std::move(relays));
}

void Relay::set_contact(std::string contact) {
  core_->set_contact(std::move(contact));
}

void Relay::set_reachable(bool is_reachable) {
  core_->set_reachable(is_reachable);
}

void Relay::drain(Instant now) {
  core_->drain(now);
}

RelayStatus Relay::status(Instant now) const {
  return core_->status(now);
}

std::vector<Address> Relay::children() const {
  return core_->children().relay_addresses();
}

std::vector<ConnectionId> Relay::seats() const {
  std::vector<ConnectionId> connections;
  for (const Seat* seat : core_->seats()) connections.push_back(seat->connection());
  return connections;
}

std::vector<Visit> Relay::open_visits(Instant now) const {
  std::vector<Visit> visits;
  for (const Seat* seat : core_->seats()) visits.push_back(seat->visit(now, VisitEnd::kStopped));
  return visits;
}

std::pair<Epoch, SourceTime> Relay::source_time(Instant now) const {
  return {core_->stream().cache.epoch(), core_->stream().clock.at(now)};
}

void Relay::send_upward(Instant now, const Address& to, ByteView message) {
  core_->upward().charge(now, to);
  core_->upward().send_written(to, {}, message);
}

}  // namespace holdfast::inline core
