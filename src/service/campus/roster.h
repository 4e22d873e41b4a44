#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "control/timetable/campus_room.h"
#include "core/base/ids.h"
#include "core/base/time.h"

// What the control service knows of a campus, for the operator's pages. What it does not know is empty.
namespace holdfast::inline service {

struct RosterHost {
  enum class Role : std::uint8_t { kControl, kRelay, kAgent, kIngest, kRecorder };

  Role role{};
  std::uint32_t id = 0;
  std::string site;
  std::string address;
  std::string page;                    // where an ingest host takes the presenter's page, if it does
  std::string fleet_address;           // of a relay or a recorder
  std::vector<std::string> tcp_ports;  // an ingest host's for RTMP and WHIP, or a recorder's own; HOST:PORT
  bool is_retired = false;
  std::optional<Duration> silence;  // since its last report, if there has been one
  // The rest is by that report.
  std::uint64_t life = 0;  // differs from one process to the next
  std::string version;
  std::uint64_t revision = 0;  // of its plans
  bool is_draining = false;
  bool is_overloaded = false;
  std::string fault;         // a sentence, if it cannot do its work
  std::uint32_t strain = 0;  // as in its report
  // A relay's seats at its lectures' rates, or an agent's leaders, of which a standby is a part.
  double capacity = 0;
  double booked = 0;  // for the lectures that are open
  double used = 0;    // in Mbit/s, or in cores
  std::uint32_t viewers = 0;
  std::uint32_t lone_recordings = 0;  // of a recorder, which no other has whole
  bool has_handed_over = false;
  std::size_t presenters = 0;  // on an ingest host's line
  Duration clock_error{};      // against this control host's, either way
  std::chrono::sys_seconds certificate_starts;
  std::chrono::sys_seconds certificate_expires;
};

struct RosterEncoder {
  std::uint32_t agent = 0;
  std::string admin;  // HOST:PORT, as the control service reaches it
  std::string fault;  // why it last stopped, if it does not run
};

struct RosterLecture {
  enum class State : std::uint8_t { kPlanned, kOpen, kEnded };

  LectureId id{};
  std::string stream;
  std::string title;
  std::chrono::sys_seconds from;
  std::chrono::sys_seconds until;
  State state{};
  std::uint32_t class_size = 0;
  std::vector<std::uint32_t> relays;
  std::vector<RosterEncoder> encoders;  // those that should run now, by their agents' last reports
  std::string fault;                    // a sentence, if it cannot be given the hosts that it needs
  std::optional<std::vector<std::uint32_t>> recorders;  // while it is open, if it is to be recorded
  bool is_unrecorded = false;                           // none of those keeps it
  std::optional<std::uint32_t> called_ingest;           // that has its presenter's call
  std::optional<std::uint32_t> lost_ingest;             // that had its presenter's call when it fell silent
  std::optional<RoomId> room;                           // unless it has an input of its own
};

struct RosterRoom {
  struct Call {
    std::uint32_t ingest = 0;
    bool has_picture = false;
    bool has_sound = false;
    std::uint32_t late_s = 0;
  };

  RoomId id{};
  std::string name;
  std::vector<Call> calls;
};

struct Roster {
  std::uint64_t revision = 0;
  std::string public_key;               // of the key that this control host signs with
  std::string fault;                    // a sentence, if the database fails
  std::vector<RosterHost> hosts;        // a control host's `silence` is left empty, if it is to be asked
  std::vector<RosterLecture> lectures;  // from those that ended an hour ago to those that start within a day
  std::vector<RosterRoom> rooms;
  std::vector<std::string> warnings;  // sentences about control
};

}  // namespace holdfast::inline service
