#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "core/base/ids.h"
#include "core/base/time.h"

// Counts the devices of each personal link in the whole fleet. Relays tell the encoders whose seats they
// have, and an encoder says which are too many. Nothing waits for that, so no fault of it keeps a student
// out.
namespace holdfast::inline service {

// A viewer races handshakes and keeps spares, so one device holds several connections. While it changes
// relay, each may have a seat.
inline constexpr std::uint32_t kConnectionsPerDevice = 4;

// Stands for the holder of a personal link to one stream.
enum class HolderTag : std::uint64_t {};
// Stands for one of a holder's tabs, by the client's own word.
enum class DeviceTag : std::uint16_t {};

struct HoldersDevice {
  HolderTag holder{};
  DeviceTag tag{};

  friend auto operator<=>(const HoldersDevice&, const HoldersDevice&) = default;
};

struct DeviceSeats {
  HoldersDevice device;
  std::uint32_t seats = 0;

  static void fields(auto& io, auto& self) {
    io.fixed(self.device.holder);
    io.fixed(self.device.tag);
    io.number(self.seats);
  }
};

// As many as keep a message within the 256 bytes of check 10.
inline constexpr std::size_t kDevicesPerList = 18;
inline constexpr std::size_t kMostDevicesNamed = 16;

// From a relay: the seats that some devices have there.
struct HolderSeats {
  static constexpr std::uint8_t kType = 50;
  RelayId relay{};
  std::uint32_t limit = 0;  // of each holder's devices in the fleet
  Duration lasts{};         // by then it will have told of them again
  std::vector<DeviceSeats> counts;

  static void fields(auto& io, auto& self) {
    io.number(self.relay);
    io.number(self.limit);
    io.duration(self.lasts);
    io.list(self.counts, kDevicesPerList, [&](auto& count) { DeviceSeats::fields(io, count); });
  }
};

// The answer, for those that have too many seats at that relay, or have none and may have none.
struct FullHolders {
  static constexpr std::uint8_t kType = 51;
  struct Verdict {
    DeviceSeats kept;
    std::vector<DeviceTag> others;  // the holder's devices that have seats
  };
  std::vector<Verdict> counts;

  static void fields(auto& io, auto& self) {
    io.list(self.counts, kDevicesPerList, [&](auto& verdict) {
      DeviceSeats::fields(io, verdict.kept);
      io.list(verdict.others, kMostDevicesNamed, [&](auto& tag) { io.fixed(tag); });
    });
  }
};

// An encoder's side. The devices that it heard of first are the ones that stay. Several people may claim to
// be one device, so a further seat that outlasts any change of relay counts as a device too.
class HolderTally {
 public:
  FullHolders take(Instant now, const HolderSeats& told);

 private:
  struct Seat {
    RelayId relay{};
    DeviceTag device{};
    Instant free_until;  // if it is not its device's oldest
    Instant told_at;
    Instant ends;
  };
  struct Holder {
    std::vector<Seat> seats;           // oldest first
    Instant doubted_until = kLongAgo;  // it has overstayed, so no further seat is free

    void set_seats(Instant now, const HolderSeats& told, DeviceTag device, std::uint32_t count);
    // Takes away those of that device at that relay which are too many, and gives how many are left.
    std::uint32_t trim(Instant now, const HolderSeats& told, DeviceTag device);
  };

  std::map<HolderTag, Holder> holders_;
  Instant swept_at_ = kLongAgo;
};

// A relay's side.
class HolderRoll {
 public:
  // Each device's seats here, oldest first.
  using Seated = std::map<HoldersDevice, std::vector<ConnectionId>>;
  // Holders who may come only with the listed devices.
  using Barred = std::map<HolderTag, std::vector<DeviceTag>>;

  // Call it four times a second. Gives what to send to each encoder.
  std::optional<HolderSeats> next_list(Instant now, RelayId relay, std::uint32_t max_devices,
                                       const Seated& seated);
  // Gives the seats to end.
  std::vector<ConnectionId> take(Instant now, const FullHolders& full, const Seated& seated);
  // Those that have had a seat too many here, and are still at the limit.
  [[nodiscard]] Barred barred(Instant now) const;

 private:
  struct Told {
    bool is_new = true;
    bool had_seats = false;
    Instant barred_until = kLongAgo;
    std::vector<DeviceTag> others;
  };

  // Those with seats here, those that had some when they were last told of, and those that are barred.
  std::map<HoldersDevice, Told> told_;
  std::vector<HoldersDevice> untold_;    // in this round, from the back
  std::deque<HoldersDevice> newcomers_;  // not told of yet, in the order of their coming
  Instant next_round_ = kLongAgo;
  Duration lasts_{};
};

}  // namespace holdfast::inline service
