#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "control/timetable/campus_room.h"
#include "control/timetable/stamp_time.h"
#include "core/base/address.h"
#include "core/base/ids.h"
#include "core/base/time.h"

namespace holdfast::inline control {

inline constexpr std::size_t kMaxHosts = 1000;
inline constexpr Duration kHostReportPeriod = 500ms;
inline constexpr Duration kUnwrittenAfter = 5s;
inline constexpr Duration kClocksAgreeWithin = 5s;

enum class HostKind : std::uint8_t { kRelay, kAgent, kIngest, kRecorder };

// The kinds are numbered apart, each by its --id.
struct HostId {
  HostKind kind{};
  std::uint32_t number = 0;

  friend auto operator<=>(const HostId&, const HostId&) = default;
};

constexpr HostId host_of(RelayId relay) {
  return {HostKind::kRelay, raw(relay)};
}

// As "relay-3", "agent-1" or "ingest-2".
std::string format_host_id(HostId id);
std::optional<HostId> parse_host_id(std::string_view text);

// An ingest host's ways in besides SRT, each as SCHEME://HOST:PORT. One that is closed is empty.
struct Entrances {
  std::string page;
  std::string rtmp;
  std::string rtmps;
  std::string whip;

  friend bool operator==(const Entrances&, const Entrances&) = default;
};

// What a host gives the campus. It seldom changes, and the bulletin repeats it.
struct HostOffer {
  HostId id;
  std::string site;
  Address address;      // a relay's or a recorder's fleet port, or the first of an agent's ports
  std::string contact;  // how viewers reach a relay or a recorder, or presenters an ingest
  // The lowest rate that a lecture of this host may be guaranteed. It is zero if the host takes no dense
  // lecture: a relay whose link is only assumed, and any host of release 0.7.0.
  std::uint32_t least_kbps = 0;
  // Of a relay:
  std::uint32_t max_viewers = 0;
  double egress_mbps = 0;
  std::uint32_t threads = 1;
  // Of an agent:
  std::uint32_t encoders = 0;  // how many may have a source at once
  std::uint32_t ports = 0;     // each encoder takes kPortsOfAnEncoder, also while it waits for its hour
  // Of an ingest host:
  Entrances entrances;
  // ControlLink sets this. Hosts of one machine share a clock and a network.
  std::string machine;
  bool keeps_copies = false;    // of the catalogue, if it is asked to. ControlLink sets this too.
  bool has_copy = false;        // Likewise.
  bool borrows_secret = false;  // if its file has no control.input_secret. Likewise.

  friend bool operator==(const HostOffer&, const HostOffer&) = default;
};

// The port of its slot's address is for relays on UDP, and for operators on TCP. The next is for its source.
inline constexpr std::uint32_t kPortsOfAnEncoder = 2;

// One process under an agent.
struct EncoderReport {
  LectureId lecture{};
  std::uint32_t slot = 0;
  std::uint32_t generation = 0;
  std::uint16_t port = 0;
  bool holds_slot = false;
  bool is_ready = false;  // it could take the lead
  bool leads = false;
  bool has_source = false;
  bool has_failed = false;        // it cannot be kept running here, so its slot should go elsewhere
  bool is_wanted = false;         // its hour or its presenter has come
  std::string fault;              // why it last stopped, if it does not run
  std::uint64_t revision = 0;     // of the plan that it follows
  bool keeps_its_input = false;   // it is of release 0.6.0, which takes no other
  std::uint32_t pause_turns = 0;  // as in PresenterPause

  friend bool operator==(const EncoderReport&, const EncoderReport&) = default;
};

// One output of a room's encoder, as an ingest host has it.
struct RoomCall {
  RoomId room{};
  bool is_backup = false;
  bool has_picture = false;
  bool has_sound = false;
  std::uint32_t late_s = 0;      // more than it was lately, as behind a link that is too slow
  std::uint64_t on_time_ms = 0;  // since 1970: when it last was under 1 s late, or else began
  StampTime stamp;               // its newest, had that been on time

  friend bool operator==(const RoomCall&, const RoomCall&) = default;
};

// What a host tells each control host.
struct HostReport {
  HostOffer offer;
  bool is_draining = false;
  bool is_overloaded = false;
  std::uint32_t viewers = 0;
  double used = 0;                      // Mbit/s of a relay, or cores of an agent
  std::string fault;                    // one sentence, if something is wrong
  std::vector<LectureId> carried;       // by a relay, an ingest host or a recorder
  std::vector<LectureId> run_out;       // a relay has ended these with no word from control
  std::vector<LectureId> voted_out;     // or has told other relays that they may
  std::vector<EncoderReport> encoders;  // of an agent
  std::vector<LectureId> unwritten;     // by a recorder: no picture has reached its disk for kUnwrittenAfter
  std::vector<LectureId> held_back;     // or for as long their leaders have put none on the record
  std::uint32_t lone_recordings = 0;    // of a recorder: those that no other has whole, but for retired ones
  bool has_handed_over = false;         // a recorder is retired, and others have all that it has
  // Of a recorder, if it knows. It is zero while its disk takes no writes, for whatever cause.
  std::optional<std::uint64_t> free_bytes;
  // Of the certificate that an ingest host or a recorder serves, if it has one.
  std::chrono::sys_seconds certificate_starts;
  std::chrono::sys_seconds certificate_expires;
  bool has_untold_stays = false;     // of a relay: attendance that control has not taken
  std::vector<RoomCall> room_calls;  // of an ingest host
  // ControlLink sets these.
  std::string version;
  std::uint32_t strain = 0;          // the limit of its host that it keeps reaching, counted from 1
  std::uint64_t life = 0;            // drawn at each start
  std::uint64_t revision = 0;        // of its newest bulletin
  std::uint64_t kept = 0;            // of the newest that it both follows and has on its disk
  std::uint64_t revoked = 0;         // the newest stamp among the revocations of its newest
  bool has_yet_to_revoke = false;    // its loop has not taken those
  std::chrono::sys_seconds made_at;  // of its newest
  std::string signature;             // of its newest
  std::uint64_t clock_ms = 0;        // since 1970
  bool has_campus_time = false;      // that clock shows what has run on from control's last word

  friend bool operator==(const HostReport&, const HostReport&) = default;
};

std::string write_report(const HostReport& report);
// Throws std::invalid_argument with the cause.
HostReport read_report(std::string_view json);

}  // namespace holdfast::inline control
