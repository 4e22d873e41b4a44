#pragma once

#include <map>
#include <optional>
#include <utility>

#include "core/wire/moves.h"

namespace holdfast::inline core {

// For so long after an old host has fallen silent, relays go on telling it of the move.
inline constexpr Duration kMoveMemory = 10min;

// An encoder's part in a move. Two hosts with one index know nothing of each other's keys and frames, so only
// the one that the latest move was to may serve. The other serves again only when most of its relays still
// have its name, and have all lost the new one.
class Succession {
 public:
  explicit Succession(std::uint32_t index) : move_{.index = static_cast<std::uint8_t>(index)} {}

  // `relays` are those that it serves now. Nothing is said to news of the other encoder.
  std::optional<wire::MoveAnswer> hear(Instant now, const Address& from, const wire::MoveNews& news,
                                       std::uint64_t relays);
  [[nodiscard]] bool is_retired() const { return office_ == wire::Office::kRetired; }
  [[nodiscard]] wire::MoveAnswer answer() const { return {move_, office_}; }
  [[nodiscard]] Term own_term(Instant now, Term usual) const;
  // Another host may be serving in its place, so whatever it made now would be of no use, or too soon.
  [[nodiscard]] bool must_stand_aside(Instant now, bool has_relays) const;
  // Whether one may have done so since the last call.
  bool take_doubt() { return std::exchange(has_doubt_, false); }

 private:
  // Of a relay whose record means this host.
  struct Naming {
    Instant lost_since;  // no relay has heard the new host since
    Instant heard_at;
  };

  void note_teller(Instant now, const wire::MoveNews& news);
  [[nodiscard]] bool do_most_name_it(Instant now, Duration lost_for, std::uint64_t relays) const;

  wire::Move move_;
  wire::Office office_ = wire::Office::kStandsIn;
  std::uint64_t relays_ = 0;            // the most that the fleet has had since it retired
  std::map<RelayId, Instant> tellers_;  // when each relay last sent news
  std::map<RelayId, Naming> namings_;
  Instant told_at_ = kLongAgo;
  bool has_doubt_ = false;
};

}  // namespace holdfast::inline core
