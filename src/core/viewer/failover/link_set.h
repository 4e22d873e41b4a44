#pragma once

#include <list>

#include "core/viewer/failover/diagnosis.h"
#include "core/viewer/failover/effort.h"
#include "core/viewer/failover/link.h"
#include "core/viewer/viewer_host.h"

namespace holdfast::inline core {

// A viewer's connections, and their changes of state. One of those that are seated is the feeder. Any other
// sends frames beside it for a moment, on trial.
class LinkSet {
 public:
  LinkSet(ViewerId viewer, Random random, ViewerHost& host, Recorder& recorder)
      : viewer_(viewer), host_(host), recorder_(recorder), effort_(random) {}

  [[nodiscard]] Effort& effort() { return effort_; }
  [[nodiscard]] std::list<Link>& all() { return links_; }
  [[nodiscard]] const std::list<Link>& all() const { return links_; }
  [[nodiscard]] Link* feeder() const { return feeder_; }
  [[nodiscard]] bool is_at_feeder(const Link& link) const;
  [[nodiscard]] bool is_at_seat(const Link& link) const;
  // It asks where the viewer has a seat, so closing it could give that seat up.
  [[nodiscard]] bool may_have_taken_seat(const Link& link) const {
    return link.state == Link::State::kAsking && is_at_seat(link);
  }
  // It was held up on its way, and another connection has had that seat since.
  [[nodiscard]] bool is_stale_welcome(Instant now, const Link& link, const wire::Notice& notice) const;
  // From any relay.
  [[nodiscard]] Instant heard_at() const;
  Link* find(ConnectionId id);

  // No round trip of this viewer's can be shorter than the least of these.
  void note_round_trip(Duration at_most) { quickest_ = std::min(quickest_, at_most); }
  [[nodiscard]] Duration quickest() const { return quickest_; }
  // Zero, unless all that were noted are so long that no lost packet or queue is likely to explain them.
  [[nodiscard]] Duration long_round_trip() const;

  // A crowd that has shared an outage is not counted at its end, so it is never forgotten.
  void note_crowding(const wire::WaitAck& ack) {
    crowding_ = ack.tight ? Crowding::kTight : ack.crowd || is_in_crowd() ? Crowding::kCrowd : Crowding::kFew;
  }
  [[nodiscard]] Crowding crowding() const { return crowding_; }
  [[nodiscard]] bool is_in_crowd() const { return crowding_ != Crowding::kFew; }
  // Its feeder has fallen silent, and it must learn at once which of its spares are still there.
  [[nodiscard]] bool is_sounding_spares(Instant at) const;

  [[nodiscard]] Carrier best_carrier() const { return best_carrier_; }
  void prefer(Carrier carrier) { best_carrier_ = carrier; }
  [[nodiscard]] bool has_as_good_a_carrier(const Link& link, const Link& other) const {
    return link.carrier == best_carrier_ || link.carrier == other.carrier;
  }

  Link& dial(Instant now, const std::string& contact, Carrier carrier);
  void wait(Instant now, Link& link);
  void ask(Instant now, Link& link);
  // Its relay has welcomed the viewer.
  void seat(Instant now, Link& link);
  void feed_from(Link& seated) { feeder_ = &seated; }
  void say_goodbye(const Link& link, wire::Goodbye goodbye = {});
  // Gives up its seat too.
  void leave(Link& link, wire::Goodbye goodbye = {});
  void close(Link& link);
  // For one that is closed already.
  void forget(Link& link);

  template <typename Predicate>
  [[nodiscard]] bool any(Predicate matches) const {
    return std::any_of(links_.begin(), links_.end(), matches);
  }

  template <typename Predicate>
  void close_if(Predicate is_unwanted) {
    for (auto link = links_.begin(); link != links_.end();) {
      Link& each = *link++;
      if (is_unwanted(each)) close(each);
    }
  }

 private:
  void enter(Instant now, Link& link, Link::State state);
  void unseat(const Link& link);

  ViewerId viewer_;
  ViewerHost& host_;
  Recorder& recorder_;
  Effort effort_;
  std::list<Link> links_;
  Link* feeder_ = nullptr;
  Carrier best_carrier_ = Carrier::kWebTransport;
  Crowding crowding_ = Crowding::kFew;
  std::uint64_t dialed_ = 0;
  Duration quickest_ = Link::kLongestRoundTrip;
};

}  // namespace holdfast::inline core
