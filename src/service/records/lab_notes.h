#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/base/ids.h"
#include "service/records/true_time.h"

// What the lab knows about the world outside the system. Notes may be written in any order, by any number of
// processes. Every TrueTime is on the clock that stamps the events, and not relative to the start of the run.
namespace holdfast::inline service {

// One viewer of the scenario, through all its lives.
using ViewerNumber = std::uint32_t;

struct TimeSpan {
  TrueTime from{};
  TrueTime until{};
};

struct AdmissionFloor {
  TrueTime at{};
  std::uint32_t count = 0;
};

struct RunStartNote {
  std::string scenario;
  std::uint64_t seed = 0;
  TrueTime at{};
  Duration encoder_round_trip{};  // to the core network
  std::vector<TimeSpan> key_free;
  bool refusals_required = false;
  std::vector<AdmissionFloor> min_admitted;
  bool refusals_optional = false;  // the scenario says nothing of them
  std::vector<std::string> links;  // the names of its link classes, used or not
  bool masked = false;             // check 12 applies
  std::uint32_t encoders = 1;
  Duration rejoin{};  // check 4's time for one that owes a key; zero if the scenario sets none
};

// Later events are left out of the checks and the figures.
struct RunEndNote {
  TrueTime at{};
};

// One of a scenario's `lectures`. Its last two fields stand in for those of the run.
struct LectureNote {
  LectureId lecture{};
  std::string name;
  TrueTime from{};
  TrueTime until = kForever;
  std::uint32_t encoders = 1;
  Duration encoder_round_trip{};
};

struct RelayNote {
  RelayId relay{};
  std::string site;
  Duration core_round_trip{};
  std::uint32_t max_viewers = 0;
  double egress_mbps = 0;  // zero if it is not known
};

struct ViewerNote {
  ViewerNumber number = 0;
  std::string link;
  bool covered = false;  // false for a slow decoder, whatever its link
  bool witness = false;
  RelayId home{};
  Duration round_trip{};     // to its home site
  double downlink_mbps = 0;  // the lesser of its own and its equal share of a shared one
  TrueTime joins{};
  TrueTime leaves = kForever;
  Duration retry = 4s;  // its wait after a refusal; the longest, if that varies
  LectureId lecture{};  // none if the run has no LectureNote
};

// Written when a viewer's core is made: at its join, and after each reload.
struct LifeNote {
  ViewerNumber number = 0;
  ViewerId viewer{};
  TrueTime born{};
  bool modelled = false;  // a swarm ran it in modelled time
};

enum class FaultKind : std::uint8_t {
  kBreak,  // one of a link class's `breaks`
  kOutage,
  kRate,
  kGroupRate,  // the `rate` of a shared group, noted once for each of its viewers
  kBloat,
  kStall,
  kPause,
  kHide,
  kDecoderReset,
  kReload,  // spans the 300 ms until the next life
  kRebind,
  kSleep,
  kKill,
  kPartition,
  kDegrade,
  kReplay,
  kClock,
  kSource,  // an encoder's input is lost, a still image or ended
  kSlow,
};

enum class FaultTarget : std::uint8_t { kViewer, kRelay, kEncoder };

// kOut is a viewer's `up`, and kIn its `down`.
enum class FaultDirection : std::uint8_t { kBoth, kOut, kIn };

// One break or event as it really happened, on one target. Events that never block are noted too.
struct FaultNote {
  FaultKind kind{};
  FaultTarget target{};
  std::uint32_t id = 0;  // the ViewerNumber, the RelayId or the encoder's index
  TrueTime from{};
  TrueTime until{};  // `from` for an instant; kForever if it never ends
  FaultDirection direction = FaultDirection::kBoth;
  // The other side of a partition.
  std::vector<RelayId> peer_servers;  // kRoot is every encoder
  std::vector<ViewerNumber> peer_viewers;
  bool peer_all_viewers = false;  // `its_viewers`
  double mbps = 0;                // kRate: the new downlink; kGroupRate: the viewer's equal share of it
  std::vector<std::uint32_t> peer_encoders;  // more of a partition's other side, by index
  LectureId lecture{};  // of the encoders that it names; none if it touches every lecture
  double share = 0;     // kSlow: of its CPU time
};

// UDP or TCP payload sent toward a viewer, lost or not. Notes for one viewer add up.
struct ViewerBytesNote {
  ViewerNumber number = 0;
  std::uint64_t bytes = 0;
};

// User plus system time of one relay process. Notes add up; a simulation writes none.
struct RelayCpuNote {
  RelayId relay{};
  double seconds = 0;
};

// UDP payload that servers sent to each other, lost or not. Notes add up.
struct ServerBytesNote {
  std::uint64_t bytes = 0;
};

// What one real process spent that time on, over all its threads. Notes of one node add up.
struct UsageNote {
  std::string node;
  TimeSpan span;
  double user_s = 0;
  double kernel_s = 0;
  double runnable_s = 0;    // ready, but kept from a core
  double disk_s = 0;        // by one sample, at the end
  double stolen_share = 0;  // of its machine's cores, by a hypervisor
  std::uint64_t wakeups = 0;
};

using LabNote = std::variant<RunStartNote, RunEndNote, RelayNote, ViewerNote, LifeNote, FaultNote,
                             ViewerBytesNote, RelayCpuNote, ServerBytesNote, LectureNote, UsageNote>;

}  // namespace holdfast::inline service
