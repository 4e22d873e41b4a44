#pragma once

#include <string>
#include <vector>

#include "core/base/event.h"
#include "core/base/source_clock.h"
#include "core/wire/message.h"

// What viewer links and server links have in common.
namespace holdfast::inline core::wire {

inline constexpr std::size_t kMaxPieceBytes = 1148;

// Tells apart the frames that can be under way at one time.
struct FrameTag {
  std::uint32_t epoch = 0;  // the low half
  FrameId id{};
  FrameKind kind{};

  friend bool operator==(const FrameTag&, const FrameTag&) = default;
};

constexpr std::uint32_t epoch_tag(Epoch epoch) {
  return static_cast<std::uint32_t>(raw(epoch));
}

// When the newest feedback that the sender has heard was sent, in ticks of the receiver's own clock. It
// wraps.
enum class Echo : std::uint8_t {};
inline constexpr Duration kEchoTick = 16ms;

// The video track: one piece of a sealed frame, or of its parity.
struct Piece {
  static constexpr std::uint8_t kType = 3;
  std::uint64_t sequence = 0;
  Echo echo{};
  FrameTag frame;
  std::uint32_t frame_bytes = 0;
  std::uint8_t block = 0;
  std::uint8_t index = 0;
  ByteView data;

  static void fields(auto& io, auto& self) {
    io.number(self.sequence);
    io.fixed(self.echo);
    io.fixed(self.frame.epoch);
    io.number(self.frame.id);
    io.number(self.frame.kind, FrameKind::kCheckpoint);
    io.number(self.frame_bytes, std::uint32_t{kMaxFrameBytes});
    io.fixed(self.block);
    io.fixed(self.index);
    io.rest(self.data);
  }
};

// The sound track: Opus packets that are new, or may have been lost.
struct Sound {
  static constexpr std::uint8_t kType = 4;
  static constexpr std::size_t kMaxPackets = 8;
  struct Packet {
    SourceTime captured{};
    Bytes opus;
  };
  std::uint32_t epoch = 0;
  std::vector<Packet> packets;

  static void fields(auto& io, auto& self) {
    io.fixed(self.epoch);
    io.list(self.packets, kMaxPackets, [&](auto& packet) {
      io.duration(packet.captured);
      io.text(packet.opus, kMaxOpusBytes);
    });
  }
};

// Which packets of sound a receiver has. It says nothing while `from` is zero.
struct SoundHeld {
  static constexpr std::uint32_t kSpan = 32;
  SourceTime from{};       // sound captured earlier would come too late even now
  std::uint32_t bits = 0;  // the lowest is for the packet that has the number of `from`

  static void fields(auto& io, auto& self) {
    io.duration(self.from);
    io.number(self.bits);
  }
};

// Which sequence numbers have arrived. It steers repair and pacing, and never counts as holding a frame.
struct Arrivals {
  static constexpr std::size_t kMaxRuns = 32;
  // From `newest` downward: so many arrived, then so many did not.
  struct Run {
    std::uint32_t arrived = 0;
    std::uint32_t missing = 0;
  };
  std::uint64_t newest = 0;  // sequence numbers start at 1
  Duration newest_at{};      // on the receiver's clock, from an origin of its choice
  Duration waited{};         // since then
  std::vector<Run> runs;

  static void fields(auto& io, auto& self) {
    io.number(self.newest);
    io.duration(self.newest_at);
    io.duration(self.waited);
    io.list(self.runs, kMaxRuns, [&](auto& run) {
      io.number(run.arrived);
      io.number(run.missing);
    });
  }
};

}  // namespace holdfast::inline core::wire
