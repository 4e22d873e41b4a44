#pragma once

#include <cstdint>

#include "core/base/ids.h"

namespace holdfast::inline core {

enum class FrameKind : std::uint8_t {
  kInner,       // may be skipped: only inner frames of the same spine step predict from it
  kSpine,       // predicts from the previous spine frame, anchor or shared key
  kAnchor,      // a spine frame that predicts from the common frame
  kSharedKey,   // starts a line of descent, for everyone
  kJoinKey,     // the picture of the spine frame with the same id, for joiners
  kCheckpoint,  // the same, but for encoders alone
};

// It is no step of the stream, but holds the picture of one.
constexpr bool is_copy(FrameKind kind) {
  return kind == FrameKind::kJoinKey || kind == FrameKind::kCheckpoint;
}

constexpr bool is_key(FrameKind kind) {
  return kind == FrameKind::kSharedKey || is_copy(kind);
}

inline constexpr std::uint8_t kSlotCount = 8;
inline constexpr std::uint8_t kNoSlot = 0xff;

// What a node did or heard. Each comment lists the fields of Event that the kind fills. The numbers are part
// of the record format, so new kinds go last.
enum class EventKind : std::uint8_t {
  // The encoder that leads.
  kCaptured,  // epoch, frame, bytes (its cost in a plain chain, or 0), count (its age in us), view (change)
  // epoch, frame, frame_kind, reference, read_slot, refresh_slot, checksum, bytes, count (references kept).
  // A join key repeats the id and the checksum of the frame whose picture it holds. `view` is the price.
  kMade,
  kCommonDeclared,  // epoch, frame, count (the kCited events that follow at once)

  // The encoder and relays, as parents.
  kSessionGranted,  // relay (the child), session: counted or spare
  kSessionEnded,    // relay (the child), session
  kReportHeard,     // session, report
  kCited,           // session, report: a child's report that the declaration or report before it counts

  // Relays.
  kAttached,         // relay (the parent, or kRoot), session. The session starts with no members, in view 0.
  kDetached,         // session. All its members are dropped.
  kReportSent,       // session, report, view, peer, bytes, count (the kCited events that follow at once)
  kSentUpward,       // peer, bytes: any other message to a parent or encoder, but for frames asked for
  kAdmitted,         // viewer: takes a seat
  kReleased,         // viewer, count (a VisitEnd): gives it up
  kRedirected,       // viewer
  kTurnedAway,       // viewer, count (a RefusalReason)
  kPromoted,         // viewer, session, view (the first view that has it)
  kDemoted,          // viewer, session, view (the first view without it)
  kHandedOver,       // viewer: a draining relay vouches for it, so its next relay asks for no key
  kSent,             // viewer, epoch, frame, frame_kind, bytes: one burst of pieces
  kHeard,            // viewer, epoch, frame: a confirmation, once for each seat and withdrawal
  kHeardWithdrawal,  // viewer

  // Viewers. `viewer` is always filled.
  kAsked,      // starts to join, or to join again after a refusal
  kWelcomed,   // relay: it has a seat there
  kParted,     // relay: it gave that seat up, or lost it
  kRefused,    // count (a RefusalReason): it holds a refusal and no seat
  kReceived,   // relay, epoch, frame, frame_kind: the first piece of a frame from that relay
  kConfirmed,  // epoch, frame, frame_kind, reference, checksum
  kWithdrew,   // all earlier confirmations are void
  kDisplayed,  // relay (that delivered it), epoch, frame, checksum (as computed from the slot that it read)

  // Encoders.
  kLed,          // epoch, frame (capture 0), count (its index), report, view, bytes (cap, guarantee, window)
  kSteppedDown,  // epoch, frame (likewise)
  // epoch, frame, frame_kind, reference, checksum: it has decoded another run's frame, along a chain from a
  // key
  kVerified,

  // Relays.
  kKeyAccepted,  // epoch, frame, frame_kind: it took a key into its cache
  kFedBy,        // relay (a parent, or kRoot), count (1: it starts to feed this relay; 0: that ends)

  // A recorder itself.
  kClockSet,  // session (the host), checksum (ClockSetting::offset in us), count (ClockSetting::step in ms)

  // Sound. `report` is the packet's number, and `checksum` is of its bytes.
  kSounded,  // by the encoder that leads: epoch, report, checksum, bytes, count (its age in us)
  kPlayed,   // by a viewer's speaker: viewer, epoch, report, checksum, count (us since it began to play)

  kToldEnded,  // by a viewer: viewer. A relay has said that the lecture is over.

  kCheckpointed,  // by the encoder that leads: epoch, frame, checksum, bytes

  kOpened,  // by a viewer: viewer. A connection of its has shaken hands with a relay.
};

struct Event {
  EventKind kind{};
  ViewerId viewer{};
  RelayId relay{};
  SessionId session{};
  std::uint32_t report = 0;
  std::uint32_t view = 0;
  Epoch epoch{};
  FrameId frame{};
  FrameKind frame_kind{};
  FrameId reference{};
  std::uint8_t read_slot = kNoSlot;
  std::uint8_t refresh_slot = kNoSlot;
  std::uint64_t checksum = 0;
  std::uint32_t bytes = 0;
  std::uint32_t count = 0;
  std::uint32_t peer = 0;  // a label of the address that a message went to
  // The format allows a capture to be coded several times over. The cores code each once, as version 0.
  std::uint8_t version = 0;
  std::uint8_t reference_version = 0;
};

// Takes one node's events, and stamps them with true time. A core records before it sends.
class Recorder {
 public:
  virtual ~Recorder() = default;
  virtual void record(const Event& event) = 0;
};

class NullRecorder final : public Recorder {
 public:
  void record(const Event& /*event*/) override {}
};

}  // namespace holdfast::inline core
