#include "core/relay/admission/box_office.h"

#include "core/fleet/holdings.h"

namespace holdfast::inline core {
namespace {

constexpr Duration kCapacityOfferInterval = 520ms;
// Children may have the whole link for this long, which viewers have in hand.
constexpr Duration kLongestBurstToChildren = 60ms;
// With no encoder, no other relay takes a viewer over. By then its session has ended too.
constexpr Duration kNothingToServeAfter = 3s;

}  // namespace

void BoxOffice::review(Instant now) {
  admission_.review(now, seated(), own_load(now).lossy, tree_.children().list().size());
  update_welcome(now);
}

void BoxOffice::update_welcome(Instant now) {
  const Uplink& uplink = tree_.uplink();
  tree_.children().set_welcome(
      {.counted = !admission_.is_closed() && uplink.is_attached() && !uplink.is_failing(now),
       .only_referred = stream_.is_cut_off(now),
       .spares = admission_.has_room_for_child(seated()),
       .followers = true});
}

// A starved relay's viewers need nothing, and wait for the encoder that it may be feeding.
void BoxOffice::share_link(Instant now) {
  constexpr double kBytesPerMbit = 1e6 / 8;
  tree_.children().set_share(
      now, admission_.mbps_for_children(stream_.is_starved(now) ? 0 : seated()) * kBytesPerMbit,
      config_.egress_mbps * kBytesPerMbit * to_seconds(kLongestBurstToChildren));
}

void BoxOffice::offer_seats(Instant now) {
  if (now < next_capacity_offer_at_) return;
  next_capacity_offer_at_ = now + kCapacityOfferInterval;
  const wire::Offer own{config_.id, admission_.offered_seats(seated()), config_.contact, directory_.here()};
  tree_.uplink().send_capacity_offer(tree_.children().pick_capacity_offer(now, own));
}

void BoxOffice::fill_in(Instant now, wire::Report& report) const {
  report.load = tree_.children().load(now);
  report.load += own_load(now);
  keep_lowest(report.load.claims);
  report.takes_children = admission_.has_room_for_child(seated());
}

void BoxOffice::drain(Instant now) {
  admission_.close();
  update_welcome(now);
  tree_.children().ask_relays_to_move();
}

Load BoxOffice::own_load(Instant now) const {
  Load load = admission_.load(now, seated());
  section_.add_load(load);
  return load;
}

void BoxOffice::describe(Instant now, RelayStatus& status) const {
  status.capacity = admission_.capacity();
  status.slow_link_mbps = admission_.slow_link_mbps();
  status.may_be_viewers_link = admission_.may_be_viewers_link();
  status.own = own_load(now);
  status.draining = admission_.is_closed();
  const bool is_empty = seated() + status.only_counted + status.children == 0 && !status.owes_release;
  status.drained = status.draining && (is_empty || now - stream_.heard_at > kNothingToServeAfter);
  // A copy, so that looking does not change the relay's own draws.
  for (wire::Offer& offer : Directory(directory_).pick(3, config_.id)) {
    status.other_relays.push_back(std::move(offer.contact));
  }
}

}  // namespace holdfast::inline core
