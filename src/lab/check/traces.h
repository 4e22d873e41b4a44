#pragma once

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "core/base/terms.h"
#include "lab/check/lectures.h"
#include "lab/check/stream.h"

// One pass over a relay's or the viewers' log, which sorts its events by what they are about.
namespace holdfast::inline lab::check {

// An event about one viewer. There can be billions, so it is kept to 16 bytes.
struct Step {
  TrueTime at{};
  union {
    FrameIndex frame = kNoFrame;
    std::uint32_t seats_taken;  // kReleased
    Soundtrack::Index packet;   // kPlayed
    RefusalReason reason;       // kRefused
  };
  std::uint16_t relay = 0;  // a RelayIndex, in a viewer's own steps
  EventKind kind{};
  FrameKind frame_kind{};
};
static_assert(sizeof(Step) == 16);

using RelayIndex = std::uint16_t;

// The relays that left a log. Any other has the last index.
class RelayNumbering {
 public:
  explicit RelayNumbering(const Records& records);

  [[nodiscard]] RelayIndex index_of(RelayId relay) const;
  [[nodiscard]] RelayId id_of(RelayIndex index) const { return index < ids_.size() ? ids_[index] : kRoot; }
  [[nodiscard]] std::size_t size() const { return ids_.size(); }

 private:
  std::vector<RelayId> ids_;
};

struct Session;

// One viewer's unbroken stay among the members of one session.
struct Membership {
  static constexpr std::uint32_t kNoView = std::numeric_limits<std::uint32_t>::max();

  const Session* session = nullptr;
  std::uint32_t section = 0;  // each numbers its own views
  std::uint32_t first_view = 0;
  std::uint32_t end_view = kNoView;
  TimeSpan span;
};

// Pieces of a key that a relay sent at once, parity and resends among them.
struct KeyBurst {
  TrueTime at{};
  FrameIndex frame = kNoFrame;
  FrameKind kind{};
  std::uint32_t bytes = 0;
};

// All that one log says about one life of a viewer.
struct Trace {
  RelayId relay{};  // whose log, unless it is the viewer's own
  std::vector<Membership> memberships;
  std::size_t step_count = 0;
  bool keeps_steps = false;  // or only counts them, in the scan that fills it
  // These grow with the run, so they are loaded only while the viewer is judged.
  std::vector<Step> steps;
  std::vector<std::pair<std::int64_t, std::uint64_t>> bytes_by_second;  // rising
  std::vector<KeyBurst> key_bursts;
  TrueTime relay_died = kForever;
  std::uint64_t key_bytes = 0;
  std::uint64_t other_bytes = 0;
};

struct SentReport {
  TrueTime at{};
  std::uint32_t view = 0;
  TrueTime heard = kForever;
  std::vector<Citation> cited;
  std::map<std::uint32_t, std::uint32_t> other_views;  // by section, of those that it counts

  [[nodiscard]] std::optional<std::uint32_t> view_of(std::uint32_t section) const {
    if (section == 0) return view;
    const auto found = other_views.find(section);
    return found == other_views.end() ? std::nullopt : std::optional(found->second);
  }
};

// A declaration that counts the members of one report.
struct Counting {
  std::uint32_t declaration = 0;
  const SentReport* report = nullptr;
  Duration round_trip{};  // from the encoder to the relay

  [[nodiscard]] bool counts(const Membership& membership) const {
    const std::optional<std::uint32_t> view = report->view_of(membership.section);
    return view && *view >= membership.first_view && *view < membership.end_view;
  }
};

struct Session {
  RelayId relay{};
  RelayId parent = kRoot;
  TrueTime attached{};
  bool is_detached = false;
  TimeSpan heard{kForever, -kForever};  // from the first report that its parent heard to the last
  TrueTime heard_again = kForever;      // in a later session of the same process
  TrueTime ended = kForever;            // when the relay or its parent first ended it, or the relay died
  TrueTime died = kForever;
  std::unordered_map<std::uint32_t, SentReport> reports;
  std::vector<Counting> countings;  // oldest first
};

// A parent's grant or end of a session, or a report that it heard there.
struct ParentEvent {
  TrueTime at{};
  SessionId session{};
  std::uint32_t report = 0;
  EventKind kind{};
};

// A parent that sends a relay the stream, counted or spare.
struct Feed {
  RelayId parent{};
  TimeSpan span;
};

struct UpwardMessage {
  TrueTime at{};
  std::uint32_t peer = 0;
};

// When a key first reached a relay's cache, and when one first sent a viewer a piece of it.
struct KeyUse {
  TrueTime accepted = kForever;
  TrueTime sent = kForever;

  void add(const KeyUse& other) { *this = {std::min(accepted, other.accepted), std::min(sent, other.sent)}; }
};
// By its frame, and whether it is a join key.
using KeyUses = std::map<std::pair<FrameIndex, bool>, KeyUse>;

// What a relay sent to viewers of one run of an encoder.
struct RunUse {
  TrueTime first_sent = kForever;
  TrueTime newest_made = -kForever;

  void add(const RunUse& other) {
    *this = {std::min(first_sent, other.first_sent), std::max(newest_made, other.newest_made)};
  }
};

struct ScannedLog {
  LogOwner owner;
  TimeSpan written{kForever, TrueTime{}};
  TrueTime earlier_swarm_until{};
  std::uint64_t events = 0;
  Duration clock_step{};  // the largest
  std::unordered_map<ViewerId, Trace> traces;
  std::vector<std::pair<ViewerId, TrueTime>> sent_away;  // redirected or refused
  std::vector<std::pair<ViewerId, TrueTime>> admitted;
  std::multimap<SessionId, Session> sessions;  // a spare session can be counted more than once
  std::vector<ParentEvent> as_parent;
  std::vector<Feed> feeds;
  std::vector<UpwardMessage> sent_upward;
  KeyUses keys;
  std::vector<RunUse> runs_sent;
  std::vector<std::uint32_t> displays;  // by frame, in a log of viewers
  std::map<std::int64_t, std::uint64_t> confirmations_by_second;
  std::uint64_t key_bytes_to_members = 0;
  std::uint64_t handshakes = 0;
};

struct ScanContext {
  const World& world;
  const Stream& stream;
  const RelayNumbering& relays;
  const Origins& origins;
  const std::string& lecture;
};

// Events that name a frame which the encoder did not make that way are violations, and leave no step.
void scan_log(const ScanContext& context, const StoredLog& log, ScannedLog& out, Findings& findings);

// Reads the log again for the steps of those viewers, which the first scan only counted.
void load_steps(const ScanContext& context, const StoredLog& log, const std::vector<ViewerId>& viewers,
                ScannedLog& scanned);

}  // namespace holdfast::inline lab::check
