#pragma once

#include "core/wire/serial.h"

// A tenure is one spell in which one relay counts a viewer. The viewer numbers it, and pays for it with a
// credit.
namespace holdfast::inline core::wire {

// A relay may count a viewer for this long, and a round trip, after the viewer last heard it. It outlasts a
// break of 1,500 ms and the time that a browser takes to send again.
inline constexpr Duration kLease = 1800ms;
// For a relay to look at its members, and tell its parent of one that it has let go.
inline constexpr Duration kReportTakes = 150ms;

// A relay's signed word, which any relay of the fleet takes. A proof of zero is "none".
struct Credit {
  std::uint64_t serial = 0;  // the newest report that the signer had heard
  std::uint32_t keys = 0;    // it holds once the viewer has verified that many; zero in a release
  // In a handover, whose signer still counts the viewer: when the root is known to have heard the signer.
  SourceTime well_at{};
  std::uint64_t proof = 0;

  [[nodiscard]] bool is_handover() const { return well_at != SourceTime{}; }

  static void fields(auto& io, auto& self) {
    io.number(self.serial);
    io.number(self.keys);
    io.duration(self.well_at);
    io.number(self.proof);
  }
};

// What the viewer wants of a tenure. It only moves forward.
enum class Claim : std::uint8_t {
  kOpen,      // it is not to be counted yet
  kAccepted,  // it has answered the invitation
  kLeaving,   // a member is to stay one, until the next relay counts it
  kLeft,
};

// Where the relay has it. It only moves forward, except that an invitation can be taken back.
enum class Stage : std::uint8_t {
  kGuest,
  kInvited,
  kAccepted,
  kOnProbation,  // a member on a handover, until its signer is known to have been well since
  kMember,
  kClosing,   // no longer a member, which the root may not have heard
  kReleased,  // the root has heard, or it never counted
  kDropped,   // it may have been lost with the relay
};

constexpr bool is_counted(Stage stage) {
  return stage == Stage::kOnProbation || stage == Stage::kMember;
}

// Another relay's release of a tenure there, as that would have stated it. A tenure of zero is "none".
struct PassedRelease {
  std::uint64_t tenure = 0;
  Credit credit;

  static void fields(auto& io, auto& self) {
    io.number(self.tenure);
    Credit::fields(io, self.credit);
  }
};

// The relay's side of a tenure.
struct Statement {
  std::uint64_t tenure = 0;
  Stage stage{};
  Duration stamp{};  // the clock in which the viewer gives its lease
  Credit credit;
  PassedRelease former;

  static void fields(auto& io, auto& self) {
    io.number(self.tenure);
    io.number(self.stage, Stage::kDropped);
    io.duration(self.stamp);
    Credit::fields(io, self.credit);
    io.tagged(100, self.former);
  }
};

}  // namespace holdfast::inline core::wire
