#pragma once

#include <vector>

#include "base/random.h"
#include "wire/link_messages.h"

namespace holdfast {

// Relays that had room lately. Entries age only as others are added, so a server that is cut off keeps its
// last knowledge.
class Directory {
 public:
  explicit Directory(Random random) : random_(random) {}

  void add(Instant now, const wire::Offer& offer);
  // Up to `count` relays other than `except`, each drawn in proportion to its free seats.
  std::vector<wire::Offer> pick(std::size_t count, RelayId except);

 private:
  struct Entry {
    wire::Offer offer;
    Instant heard_at;
  };

  Random random_;
  std::vector<Entry> entries_;
};

}  // namespace holdfast
