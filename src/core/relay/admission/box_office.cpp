#include "core/relay/admission/box_office.h"

#include "core/fleet/holdings.h"

namespace holdfast::inline core {
namespace {

// With no permit, the viewers have the end of the timeout to take what seats there are.
constexpr Duration kLastCall = 5s;
// Children may have the whole link for this long, which viewers have in hand.
constexpr Duration kLongestBurstToChildren = 60ms;
// With no encoder, no other relay takes a viewer over. By then its session has ended too.
constexpr Duration kNothingToServeAfter = 3s;

}  // namespace

void BoxOffice::review(Instant now) {
  map_.add({config_.id, locate(config_.site, {}).site, config_.contact});
  close_if_permitted(now);
  admission_.set_key_queue(sections_.key_queue(now));
  admission_.review(now, seated(), own_load().lossy, tree_.children().list().size(), sections_.crowded());
  update_welcome(now);
}

void BoxOffice::update_welcome(Instant now) {
  const Uplink& uplink = tree_.uplink();
  tree_.children().set_welcome({.counted = !is_draining() && uplink.is_attached() && !uplink.is_failing(now),
                                .only_referred = stream_.is_cut_off(now),
                                .spares = !is_draining() && admission_.has_room_for_child(seated()),
                                .followers = true,
                                .room = admission_.room_for_children(seated())});
}

// A starved relay's viewers need nothing, and wait for the encoder that it may be feeding.
void BoxOffice::share_link(Instant now) {
  constexpr double kBytesPerMbit = 1e6 / 8;
  tree_.children().set_share(
      now, admission_.mbps_for_children(stream_.is_starved(now) ? 0 : seated()) * kBytesPerMbit,
      config_.egress_mbps * kBytesPerMbit * to_seconds(kLongestBurstToChildren));
}

void BoxOffice::tell_of_seats(Instant now) {
  wire::MapRow own = admission_.row(seated());
  own.card = map_.find(config_.id)->mark;
  // In steps, so that jitter makes no news.
  constexpr Duration kStep = 2ms;
  own.from_root_ms =
      static_cast<std::uint16_t>(std::min<Duration>(map_.here().from_root, 1s) / kStep * kStep / 1ms);
  own.is_starved = stream_.may_lack_lecture(now);
  if (is_draining() && (admission_.is_closed() || admission_.all_leaving().giving_way == 0)) {
    own.drain = admission_.is_closed() ? wire::Drain::kUnderWay : wire::Drain::kAsked;
    own.seated = admission_.seats_for_all_leaving();
  }
  tree_.uplink().send_map_page(now, tree_.children().rows(now, {own}));
}

void BoxOffice::fill_in(Instant now, wire::Report& report) const {
  report.load = tree_.children().load(now);
  report.load += own_load();
  keep_lowest(report.load.claims);
  const bool has_room = report.holdings.frames.size() <= wire::Report::kFramesBesideReleases;
  report.load.releases.resize(has_room ? std::min(report.load.releases.size(), Load::kReleasesOfAReport) : 0);
  report.takes_children = !is_draining() && admission_.has_room_for_child(seated());
}

void BoxOffice::drain(Instant now, Duration timeout) {
  closes_at_ = std::min(closes_at_, now + timeout - kLastCall);
  post_turn(now, admission_.is_closed());
  // The host's other lectures may not have been told yet.
  if (admission_.seated_on_host(0) == 0) close_if_permitted(now);
  update_welcome(now);
  tree_.children().ask_relays_to_move();
}

void BoxOffice::call_off_drain(Instant now) {
  closes_at_ = kNever;
  admission_.set_closed(false);
  admission_.post_leaving(0, false, false);
  update_welcome(now);
}

void BoxOffice::close_if_permitted(Instant now) {
  if (!is_draining()) return;
  const wire::MapRow* own = map_.row(config_.id);
  const bool is_permitted =
      admission_.is_closed() || (own != nullptr && own->drain == wire::Drain::kPermitted);
  post_turn(now, is_permitted);
  const bool has_turn = admission_.is_closed() ||
                        ((is_permitted || seated() == 0) && admission_.all_leaving().awaiting_turn == 0);
  const bool is_last = is_last_to_serve(now);
  admission_.set_closed(now >= closes_at_ || (has_turn && !is_last));
  const bool is_alone_at_last_call = map_.known().size() == 1 && now >= closes_at_;
  admission_.set_last_to_serve((is_last || is_alone_at_last_call) && !stream_.may_lack_lecture(now));
}

// Each lecture's root gives its own permit, and a host needs them all. Two hosts may each get some, so the
// one of the higher id stops asking until the other has begun.
void BoxOffice::post_turn(Instant now, bool is_permitted) {
  const wire::MapRow* own = map_.row(config_.id);
  const bool lacks_permit = !is_permitted && seated() > 0 && !stream_.is_cut_off(now);
  const bool is_unheard = own == nullptr || own->drain == wire::Drain::kNone;
  const auto has_turn = [](const wire::MapRow& row) { return row.drain > wire::Drain::kAsked; };
  const auto goes_first = [&](const wire::MapRow& row) {
    return row.drain == wire::Drain::kPermitted && row.relay < config_.id;
  };
  admission_.post_leaving(seated(),
                          lacks_permit && (is_unheard || std::ranges::any_of(map_.rows(), has_turn)),
                          lacks_permit && std::ranges::any_of(map_.rows(), goes_first));
}

// The relays that were to take its viewers have failed since, or drain too.
bool BoxOffice::is_last_to_serve(Instant now) const {
  // Just after the leader's own pause, the others' rows still say that they are starved.
  const bool is_fed = !stream_.may_lack_lecture(now) && now - stream_.resumed_at > kFleetGathers;
  const auto serves = [&](const wire::MapRow& row) {
    return row.relay != config_.id && !row.is_shut && !(row.is_starved && is_fed) &&
           row.drain <= wire::Drain::kAsked;
  };
  return map_.known().size() > 1 && std::ranges::none_of(map_.rows(), serves);
}

Load BoxOffice::own_load() const {
  Load load = admission_.load(seated());
  sections_.add_load(load);
  return load;
}

void BoxOffice::describe(Instant now, RelayStatus& status) const {
  status.capacity = admission_.capacity();
  status.host_capacity = admission_.host_capacity(seated());
  status.slow_link_mbps = admission_.slow_link_mbps();
  status.may_be_viewers_link = admission_.may_be_viewers_link();
  status.own = own_load();
  status.held_seats = admission_.held_seats(seated());
  status.draining = is_draining();
  status.awaits_permit = is_draining() && !admission_.is_closed();
  const bool is_empty = seated() + status.only_counted + status.children == 0 && !status.owes_release;
  status.drained = status.draining && (is_empty || now - stream_.heard_at > kNothingToServeAfter);
  Signposts signposts(map_, config_.id, Random(now.time_since_epoch().count()));
  for (wire::Offer& offer : signposts.to_room(wire::kMaxOffers - 1)) {
    status.other_relays.push_back(std::move(offer.contact));
  }
}

}  // namespace holdfast::inline core
