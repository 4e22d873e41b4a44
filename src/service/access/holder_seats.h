#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"

// Counts the seats of each personal link in the whole fleet. Relays tell the encoders whose seats they have,
// and an encoder says when a link has its fill. Nothing waits for that, so no fault of it keeps a student
// out.
namespace holdfast::inline service {

// Stands for the holder of a personal link to one stream.
enum class HolderTag : std::uint64_t {};

struct HolderCount {
  HolderTag holder{};
  std::uint32_t seats = 0;

  static void fields(auto& io, auto& self) {
    io.fixed(self.holder);
    io.number(self.seats);
  }
};

// As many as keep a message within the 256 bytes of check 10.
inline constexpr std::size_t kHoldersPerList = 20;

// From a relay: the seats that some holders have there.
struct HolderSeats {
  static constexpr std::uint8_t kType = 50;
  RelayId relay{};
  std::uint32_t limit = 0;  // for each holder, in the fleet
  Duration lasts{};         // by then it will have told of them again
  std::vector<HolderCount> counts;

  static void fields(auto& io, auto& self) {
    io.number(self.relay);
    io.number(self.limit);
    io.duration(self.lasts);
    io.list(self.counts, kHoldersPerList, [&](auto& count) { HolderCount::fields(io, count); });
  }
};

// The answer, for those of them that are at the limit: how many seats each may keep at that relay.
struct FullHolders {
  static constexpr std::uint8_t kType = 51;
  std::vector<HolderCount> counts;

  static void fields(auto& io, auto& self) {
    io.list(self.counts, kHoldersPerList, [&](auto& count) { HolderCount::fields(io, count); });
  }
};

// An encoder's side. The seats that it heard of first are the ones that stay.
class HolderTally {
 public:
  FullHolders take(Instant now, const HolderSeats& told);

 private:
  struct Seat {
    RelayId relay{};
    Instant ends;
  };

  std::map<HolderTag, std::vector<Seat>> seats_;  // oldest first
  Instant swept_at_ = kLongAgo;
};

// A relay's side.
class HolderRoll {
 public:
  // Each holder's seats here, oldest first.
  using Seated = std::map<HolderTag, std::vector<ConnectionId>>;

  // Call it four times a second. `limit` is for each holder. Gives what to send to each encoder.
  std::optional<HolderSeats> next_list(Instant now, RelayId relay, std::uint32_t limit, const Seated& seated);
  // Gives the seats to end.
  std::vector<ConnectionId> take(Instant now, const FullHolders& full, const Seated& seated);
  // Those that have had a seat too many here, and are still at the limit.
  [[nodiscard]] std::vector<HolderTag> barred(Instant now) const;

 private:
  // Those with seats here, those that had some when they were last told of, and those that are barred.
  std::map<HolderTag, Instant> barred_until_;
  std::vector<HolderTag> untold_;  // in this round
  Instant next_round_ = kLongAgo;
  Duration lasts_{};
};

}  // namespace holdfast::inline service
