#include "core/fleet/succession.h"

#include <algorithm>
#include <utility>

#include "core/base/loopback.h"

namespace holdfast::inline core {
namespace {

// Longer than the new host takes to restart.
constexpr Duration kPatience = 2s;

}  // namespace

std::optional<wire::MoveAnswer> Succession::hear(Instant now, const Address& from, const wire::MoveNews& news,
                                                 std::uint64_t relays) {
  using enum wire::Office;
  if (news.move.index != move_.index) return std::nullopt;
  told_at_ = now;
  const bool is_latest = news.move.order >= move_.order;
  if (news.is_to_you) {
    if (is_latest) {
      has_doubt_ = has_doubt_ || office_ != kHeld || news.old_one_may_serve;
      move_ = news.move;
      office_ = kHeld;
    }
  } else if (news.new_one_answers) {
    // One host may have two addresses, and be told of a move from itself to itself.
    if (office_ == kHeld ? news.move.order > move_.order : is_latest) {
      if (std::exchange(office_, kRetired) != kRetired) relays_ = relays;
      move_ = {move_.index, news.move.order, as_named_by(from, news.move.to)};
      waiting_.clear();
    }
  } else if (is_retired() && news.is_your_name && do_most_wait(now, news.relay)) {
    office_ = kStandsIn;
    has_doubt_ = true;
  }
  wire::MoveAnswer answer{move_, office_, news.is_to_you, news.is_your_name};
  // Each relay keeps the address by which it reaches this host.
  if (news.is_to_you && office_ == kHeld) answer.move.to = news.move.to;
  return answer;
}

bool Succession::do_most_wait(Instant now, RelayId relay) {
  std::erase_if(waiting_, [&](const auto& each) { return now - each.second.last > kPatience; });
  waiting_.try_emplace(relay, Waiting{now, now}).first->second.last = now;
  const auto has_waited = [](const auto& each) { return each.second.last - each.second.first >= kPatience; };
  return 2 * static_cast<std::uint64_t>(std::ranges::count_if(waiting_, has_waited)) > relays_;
}

// While it has no relay, nobody would tell it that the old host has taken them back.
bool Succession::must_stand_aside(Instant now, bool has_relays) const {
  return is_retired() || (!has_relays && now - told_at_ < kMoveMemory);
}

}  // namespace holdfast::inline core
