#pragma once

#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/wire/offers.h"

namespace holdfast::inline core {

wire::Location locate(std::string_view site, Duration from_root);

// Relays that had room lately. Entries age only as others are added, and a server that hears no leader adds
// none. So after a split it still knows relays of the other side.
class Directory {
 public:
  explicit Directory(Random random, std::vector<wire::Offer> listed = {})
      : random_(random), listed_(std::move(listed)) {}

  void add(Instant now, const wire::Offer& offer);
  void move_to(wire::Location here) { here_ = here; }
  [[nodiscard]] wire::Location here() const { return here_; }

  // Up to `count` relays other than `except`, each drawn in proportion to its free seats. Those near `asker`
  // come first. The last is in another site, in case the whole of that one fails.
  std::vector<wire::Offer> pick(std::size_t count, RelayId except, wire::Location asker);
  std::vector<wire::Offer> pick(std::size_t count, RelayId except) { return pick(count, except, here_); }
  // For when it cannot tell which are running: any of those that its file lists, or else as above.
  std::vector<wire::Offer> pick_blindly(std::size_t count, RelayId except);
  std::optional<wire::Offer> pick_in(std::uint16_t site);

 private:
  struct Entry {
    wire::Offer offer;
    Instant heard_at;
  };

  Random random_;
  std::vector<wire::Offer> listed_;
  wire::Location here_;
  std::vector<Entry> entries_;
};

}  // namespace holdfast::inline core
