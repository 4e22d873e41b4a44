#include "core/fleet/succession.h"

#include <algorithm>
#include <utility>

#include "core/base/loopback.h"

namespace holdfast::inline core {
namespace {

// Longer than the new host takes to restart.
constexpr Duration kPatience = 2s;
// In ticks of a term.
constexpr std::uint64_t kLeastHeadStart = 5;
constexpr std::uint64_t kHeadStarts = 32;

}  // namespace

std::optional<wire::MoveAnswer> Succession::hear(Instant now, const Address& from, const wire::MoveNews& news,
                                                 std::uint64_t relays) {
  using enum wire::Office;
  if (news.move.index != move_.index) return std::nullopt;
  told_at_ = now;
  const bool is_latest = news.move.order >= move_.order;
  note_teller(now, news);
  if (news.is_to_you) {
    // One resolver's old answer must not take the class back, though a leader in trouble counts few relays.
    const std::uint64_t running = std::max<std::uint64_t>(news.fleet_relays, tellers_.size());
    if (is_latest && (!is_retired() || do_most_name_it(now, {}, running))) {
      has_doubt_ = has_doubt_ || office_ != kHeld || news.old_one_may_serve;
      move_ = news.move;
      office_ = kHeld;
    }
  } else if (news.new_one_answers) {
    // One host may have two addresses, and be told of a move from itself to itself.
    if (office_ == kHeld ? news.move.order > move_.order : is_latest) {
      if (std::exchange(office_, kRetired) != kRetired) relays_ = relays;
      relays_ = std::max<std::uint64_t>(relays_, news.fleet_relays);
      move_ = {move_.index, news.move.order, as_named_by(from, news.move.to)};
      for (auto& [relay, naming] : namings_) naming.lost_since = now;
    }
  } else if (is_retired() && news.is_your_name && do_most_name_it(now, kPatience, relays_)) {
    office_ = kStandsIn;
    has_doubt_ = true;
  }
  wire::MoveAnswer answer{move_, office_, news.is_to_you, news.is_your_name};
  // Each relay keeps the address by which it reaches this host.
  if (news.is_to_you && office_ == kHeld) answer.move.to = news.move.to;
  return answer;
}

void Succession::note_teller(Instant now, const wire::MoveNews& news) {
  std::erase_if(tellers_, [&](const auto& each) { return now - each.second > kPatience; });
  tellers_[news.relay] = now;
  if (!news.is_your_name) return;
  std::erase_if(namings_, [&](const auto& each) { return now - each.second.heard_at > kPatience; });
  namings_.try_emplace(news.relay, Naming{now, now}).first->second.heard_at = now;
}

bool Succession::do_most_name_it(Instant now, Duration lost_for, std::uint64_t relays) const {
  const auto counts = [&](const auto& each) { return now - each.second.lost_since >= lost_for; };
  return 2 * static_cast<std::uint64_t>(std::ranges::count_if(namings_, counts)) > relays;
}

// Two hosts that lose one leader would otherwise begin the same term, and give one id to two pictures.
Term Succession::own_term(Instant now, Term usual) const {
  if (office_ != wire::Office::kHeld || now - told_at_ > kMoveMemory) return usual;
  return Term{raw(usual) + 2 * static_cast<std::uint32_t>(kLeastHeadStart + move_.order % kHeadStarts)};
}

// While it has no relay, nobody would tell it that the old host has taken them back.
bool Succession::must_stand_aside(Instant now, bool has_relays) const {
  return is_retired() || (!has_relays && now - told_at_ < kMoveMemory);
}

}  // namespace holdfast::inline core
