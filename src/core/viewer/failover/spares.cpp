#include "core/viewer/failover/spares.h"

#include <vector>

namespace holdfast::inline core {
namespace {

using State = Link::State;

// Several hellos in a row, so that a short break of the viewer's own condemns no spare.
constexpr Duration kLongestSilence = 2s;

struct Candidate {
  std::string_view contact;
  std::uint16_t site;
  Carrier carrier;
  const Link* link = nullptr;
};

// What a set of spares is good for, the most important first.
auto worth(const std::vector<Candidate>& spares, const Link& feeder, std::uint16_t home_site) {
  const auto any = [&](auto matches) { return std::ranges::any_of(spares, matches); };
  return std::tuple(spares.size(),
                    any([&](const Candidate& each) { return !is_same_host(each.contact, feeder.contact); }),
                    any([&](const Candidate& each) { return each.site == home_site; }),
                    any([&](const Candidate& each) { return each.site != feeder.site; }),
                    std::ranges::count(spares, feeder.carrier, &Candidate::carrier));
}

std::vector<Candidate> candidates(const std::vector<const Link*>& links) {
  std::vector<Candidate> all;
  all.reserve(links.size());
  for (const Link* link : links) all.push_back({link->contact, link->site, link->carrier, link});
  return all;
}

// The best two. Of equals, the earlier stay.
std::vector<Candidate> choose(std::vector<Candidate> all, const Link& feeder, std::uint16_t home_site) {
  const auto without = [&](std::size_t at) {
    std::vector<Candidate> rest = all;
    rest.erase(rest.begin() + static_cast<std::ptrdiff_t>(at));
    return rest;
  };
  while (all.size() > Spares::kWanted) {
    std::vector<Candidate> best = without(0);
    for (std::size_t at = 1; at < all.size(); ++at) {
      if (worth(without(at), feeder, home_site) >= worth(best, feeder, home_site)) best = without(at);
    }
    all = best;
  }
  return all;
}

bool is_fit(Instant now, const Link& link) {
  return link.state != State::kDialing && link.is_ready &&
         now - std::min(now, link.unanswered_since) < kLongestSilence;
}

}  // namespace

// Of two connections to one relay, only the better is of use.
bool Spares::is_surpassed(Instant now, const Link& link) const {
  // The relay may not have heard yet that a seat was given up, and would take that link's close for a
  // leaving.
  const auto rank = [&](const Link& each) {
    return std::tuple(each.answers(now), each.carrier == links_.feeder()->carrier, each.counts_viewer,
                      each.id);
  };
  // It may still have the seat, and the relay would take its close for the viewer's leaving.
  if (link.is_replaced) return false;
  return links_.any([&](const Link& other) {
    return other.state != State::kDialing && !other.is_replaced &&
           is_same_relay(other.contact, link.contact) && rank(other) > rank(link);
  });
}

std::vector<const Link*> Spares::fit_links(Instant now) const {
  std::vector<const Link*> fit;
  for (const Link& link : links_.all()) {
    if (is_fit(now, link) && !links_.is_at_feeder(link) && !is_surpassed(now, link)) fit.push_back(&link);
  }
  std::ranges::stable_sort(
      fit, {}, [&](const Link* link) { return std::pair(!counter_.is_at(*link), link->round_trip); });
  return fit;
}

// The second spare, if only one is ready. It tells when that changes, so nothing need be dialed to find out.
const Link* Spares::stand_in(Instant now) const {
  // Only an offer names a relay's site, and one with no seats at all is never offered.
  const auto was_offered = [&](const Link& link) {
    return dialer_.contacts().renewed(link.contact).site != 0;
  };
  const auto found = std::ranges::find_if(links_.all(), [&](const Link& link) {
    return link.state == State::kWaiting && !link.is_ready && was_offered(link) && !links_.is_at_seat(link) &&
           now - std::min(now, link.unanswered_since) < kLongestSilence && !is_surpassed(now, link);
  });
  return found == links_.all().end() ? nullptr : &*found;
}

bool Spares::has_declined(std::string_view contact) const {
  return std::ranges::any_of(declined_,
                             [&](const std::string& each) { return is_same_relay(each, contact); });
}

void Spares::fill(Instant now, std::uint16_t home_site) {
  const Link& feeder = *links_.feeder();
  dialer_.find_spare(now, [&](const std::vector<ContactBook::Entry>& offered, Carrier carrier) {
    std::vector<const Link*> coming = fit_links(now);
    for (const Link& link : links_.all()) {
      if (link.state == State::kDialing && now - link.since < Link::kPatience && !links_.is_at_feeder(link))
        coming.push_back(&link);
    }
    std::string chosen;
    auto best = worth(choose(candidates(coming), feeder, home_site), feeder, home_site);
    for (const ContactBook::Entry& entry : offered) {
      if (has_declined(entry.contact)) continue;
      std::vector<Candidate> more = candidates(coming);
      std::erase_if(more, [&](const Candidate& each) { return is_same_relay(each.contact, entry.contact); });
      more.push_back({entry.contact, entry.site, carrier});
      const auto with_it = worth(choose(more, feeder, home_site), feeder, home_site);
      if (with_it <= best) continue;
      best = with_it;
      chosen = entry.contact;
    }
    return chosen;
  });
}

void Spares::close_others(Instant now, std::uint16_t home_site) {
  const Link& feeder = *links_.feeder();
  const std::vector<Candidate> kept = choose(candidates(fit_links(now)), feeder, home_site);
  count_ = kept.size();
  // A link passes for ready until its first answer.
  const auto proven = std::ranges::count_if(
      kept, [](const Candidate& each) { return each.link->heard_at > each.link->since; });
  const Link* second = proven == 1 && dialer_.has_long_sought_spare() ? stand_in(now) : nullptr;
  if (second == nullptr) declined_.clear();
  const auto is_unwanted = [&](const Link& link) {
    const bool is_fallback = link.carrier == Carrier::kWebSocket && link.carrier != links_.best_carrier();
    if (link.state == State::kDialing) {
      return is_fallback && !dialer_.is_spent(link) &&
             (links_.is_at_seat(link) || (is_full() && !counter_.is_at(link)));
    }
    if (link.state != State::kWaiting || std::ranges::count(kept, &link, &Candidate::link) > 0) return false;
    // It may be the way to the best carrier.
    if (links_.is_at_seat(link)) {
      return is_fallback || links_.any([&](const Link& seat) {
        return seat.state == State::kSeated && seat.carrier == link.carrier &&
               is_same_relay(seat.contact, link.contact);
      });
    }
    // One that is not ready is better than none.
    return is_surpassed(now, link) ||
           !(counter_.needs(link) || &link == second || (count_ == 0 && link.answers(now)));
  };
  links_.close_if([&](const Link& link) {
    if (!is_unwanted(link)) return false;
    if (second != nullptr && !link.is_ready && !has_declined(link.contact)) declined_.push_back(link.contact);
    // A relay that was its counter would otherwise go on counting it, and could die doing so.
    if (!counter_.needs(link)) links_.say_goodbye(link);
    return true;
  });
}

}  // namespace holdfast::inline core
