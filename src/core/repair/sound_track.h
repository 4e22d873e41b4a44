#pragma once

#include <span>
#include <vector>

#include "core/wire/link_messages.h"
#include "core/wire/sound.h"

namespace holdfast::inline core {

// The packets of sound that came last, by whichever path.
class SoundTrack {
 public:
  // No viewer plays sound that is older, so no server asks for it.
  static constexpr Duration kUseful = kMaxPlayoutMs * 1ms;

  struct Entry {
    wire::Sound::Packet packet;
    std::uint32_t number = 0;
    std::uint64_t serial = 0;  // in the order of arrival, from 1
    Instant arrived_at;
  };
  struct News {
    bool has_packets = false;
    bool has_hole = false;  // the packet before one of them is missing, which the sender should hear at once
  };

  // Leaves out the packets captured before `from`, and those whose number it has.
  News add(Instant now, const wire::Sound& sound, SourceTime from);
  // The next entry of the track of which this is a copy.
  void append(Entry entry);
  // The packet with that number, or else the next that it has.
  [[nodiscard]] const Entry* first_from(std::uint32_t number) const;
  [[nodiscard]] wire::SoundHeld describe(SourceTime from) const;
  [[nodiscard]] const std::vector<Entry>& by_arrival() const { return entries_; }
  // The end of that: the newest, and at least all from that number on.
  [[nodiscard]] std::span<const Entry> last_arrivals(std::uint32_t number) const;
  // The serial of the newest packet that was captured before the one that came before it.
  [[nodiscard]] std::uint64_t last_out_of_order() const { return last_out_of_order_; }

 private:
  [[nodiscard]] bool has(std::uint32_t number) const;

  std::vector<Entry> entries_;
  std::uint64_t arrivals_ = 0;
  std::uint64_t last_out_of_order_ = 0;
};

}  // namespace holdfast::inline core
