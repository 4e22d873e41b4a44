#pragma once

#include "core/wire/offers.h"

// What a relay tells the parent that counts it.
namespace holdfast::inline core::wire {

// What all the members behind a relay hold.
struct Holdings {
  static constexpr std::size_t kMaxFrames = 16;
  bool abstains = true;         // nobody there has a say
  std::vector<FrameId> frames;  // of the spine, oldest first
  FrameId slowest{};            // the least of its members' newest frames, or else of its guests'
  Duration staleness{};         // of the oldest descendant's report that went into it
};

struct Report {
  static constexpr std::uint8_t kType = 22;
  // With any more, it has no room for releases.
  static constexpr std::size_t kFramesBesideReleases = 11;

  std::uint32_t number = 0;
  Duration stamp{};
  Duration echo{};
  Epoch epoch{};
  Holdings holdings;
  Load load;
  bool takes_children = false;

  static void fields(auto& io, auto& self) {
    io.number(self.number);
    io.duration(self.stamp);
    io.duration(self.echo);
    io.fixed(self.epoch);
    io.flags(self.holdings.abstains, self.takes_children);
    io.list(self.holdings.frames, Holdings::kMaxFrames, [&](auto& id) { io.number(id); });
    io.number(self.holdings.slowest);
    io.duration(self.holdings.staleness);
    load_fields(io, self.load);
    io.list(self.load.claims, Load::kMaxListed, [&](auto& mark) { io.fixed(mark); });
    io.tagged(100, self.load.overdrawn);
    io.tagged(101, self.load.releases, Load::kReleasesOfAReport);
  }
};

}  // namespace holdfast::inline core::wire
