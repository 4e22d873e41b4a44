#pragma once

#include <variant>

#include "core/relay/section.h"

// All that passes between a trunk and its sections on other workers. Each way, messages come in order and
// none is lost.
namespace holdfast::inline core {

// How things stand at the trunk, and what is new since the last one.
struct TrunkNews {
  StreamState state;
  Epoch epoch{};
  bool is_afresh = false;           // `frames` are the whole cache, and earlier news may be missing
  std::vector<SharedFrame> frames;  // the trunk's own, so only their bytes may be read
  std::vector<SoundTrack::Entry> sound;
  std::shared_ptr<const FleetMap> map;
  Instant lease_end = kNever;
  Upheaval upheaval{};
  std::uint32_t upheavals = 0;  // so far
  bool wants_answer = false;
  Hearing others;  // of the other sections' members
  double link_part = 0;

  bool is_closed = false;
  double stream_cap_mbps = kDefaultMaxMbps;
  wire::Audience audience;
  Vacancy room;
  std::size_t to_move = 0;
};

struct SeatAnswer {
  ConnectionId connection{};
  Occupant occupant;  // of the seat, if it grants one
  SeatVerdict verdict;
};

// A section's review, just before the trunk's report.
struct SectionAnswer {
  Instant at = kLongAgo;
  int questions = 0;            // that it answers
  std::uint32_t upheavals = 0;  // that it has been through
  std::uint32_t view = 0;
  wire::Holdings held;
  Hearing hearing;
  LinkGauge::Sample link;
  KeyQueue keys;
  RelayStatus status;  // what only the seats know
  std::vector<ConnectionId> seats;
};

struct SeatRequest {
  ConnectionId connection{};
  wire::Hello hello;
  SeatPass pass;
};

struct SeatReturn {
  Occupant occupant;
};

struct SectionRequests {
  Epoch epoch{};
  wire::Requests requests;
};

struct ToSection {
  std::variant<std::unique_ptr<TrunkNews>, SeatAnswer> content;
};

struct ToTrunk {
  std::variant<std::unique_ptr<SectionAnswer>, std::unique_ptr<SeatRequest>, SeatReturn, SectionRequests,
               AdmissionDesk::Note>
      content;
};

// What a trunk needs from a host that has several workers. No method may call the trunk.
class WorkerPort {
 public:
  virtual ~WorkerPort() = default;
  virtual void send_to_section(WorkerIndex worker, ToSection message) = 0;
  virtual void count_seats(WorkerIndex worker, int change) = 0;
  // That worker has no CPU for one more seat, and another has.
  [[nodiscard]] virtual bool has_better_worker(WorkerIndex worker, bool for_watcher) const = 0;
  // How many of a section's `seated` are more than its worker has CPU for.
  [[nodiscard]] virtual std::size_t crowded(WorkerIndex worker, std::size_t seated) const = 0;
};

}  // namespace holdfast::inline core
