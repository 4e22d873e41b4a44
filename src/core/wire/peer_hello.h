#pragma once

#include "core/wire/beacons.h"

namespace holdfast::inline core::wire {

// From one encoder to the other, with session id 0: that it lives, and what it has to show.
struct PeerHello {
  static constexpr std::uint8_t kType = 28;

  std::uint64_t life = 0;  // drawn at random when the encoder starts
  Duration stamp{};
  // The same of the newest hello that it has had from the receiver, who thus knows a replay.
  std::uint64_t echoed_life = 0;
  Duration echo{};
  Duration echo_age{};  // since that came
  std::uint32_t generation = 0;
  Run run;  // none if it does not lead
  Input input{};
  bool has_only_test_picture = false;   // it was given no input
  bool has_picture = false;             // as a standby, it could go on from the newest spine frame
  bool follows_smaller_frames = false;  // than the stream's size

  static void fields(auto& io, auto& self) {
    io.fixed(self.life);
    io.duration(self.stamp);
    io.fixed(self.echoed_life);
    io.duration(self.echo);
    io.duration(self.echo_age);
    io.number(self.generation);
    Run::fields(io, self.run);
    io.number(self.input, Input::kMoving);
    io.flags(self.has_only_test_picture);
    io.tagged(30, self.has_picture);
    io.tagged(151, self.follows_smaller_frames);
  }
};

}  // namespace holdfast::inline core::wire
