#pragma once

#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "service/records/record_store.h"

namespace holdfast::inline lab::check {

using Faults = std::vector<const FaultNote*>;

// Encoders are named like relays, from the top down.
inline constexpr std::uint32_t kMaxEncoders = 16;
constexpr RelayId encoder_id(std::uint32_t index) {
  return RelayId{raw(kRoot) - index};
}
constexpr bool is_encoder(RelayId server) {
  return raw(kRoot) - raw(server) < kMaxEncoders;
}

struct DescribedViewer {
  const ViewerNote* note = nullptr;
  std::vector<const LifeNote*> lives;  // oldest first
  Faults faults;
  std::uint64_t sent_bytes = 0;
};

// The lab's notes, sorted by what they are about. It points into the records.
struct World {
  explicit World(const Records& records);

  [[nodiscard]] bool is_described() const { return start != nullptr; }
  [[nodiscard]] TrueTime lecture_end() const { return lecture == nullptr ? kForever : lecture->until; }
  [[nodiscard]] std::string name_of(ViewerId viewer) const;
  [[nodiscard]] const Faults& faults_of(RelayId server) const;
  [[nodiscard]] Duration round_trip(RelayId parent, RelayId child) const;
  [[nodiscard]] Duration round_trip(const ViewerNote* viewer, RelayId relay) const;

  const RunStartNote* start = nullptr;
  TimeSpan run{TrueTime{}, kForever};
  const LectureNote* lecture = nullptr;  // if the run names its lectures, and these are the records of one
  std::map<RelayId, const RelayNote*> relays;
  std::map<ViewerNumber, DescribedViewer> viewers;
  std::unordered_map<ViewerId, ViewerNumber> numbers;
  std::map<RelayId, Faults> server_faults;  // those that block
  Faults all_server_faults;                 // the same, by their start
  std::vector<const UsageNote*> usage;
  std::optional<double> relay_cpu_s;
  std::optional<std::uint64_t> server_sent_bytes;
};

bool blocks(const FaultNote& fault);
// A pause, or a `slow` that leaves no time at all.
bool pauses(const FaultNote& fault);
// Whether it is a partition that has that server, or that viewer, on its other side.
bool has_peer(const FaultNote& fault, RelayId server);
bool parts_from(const FaultNote& fault, const ViewerNote* viewer);

constexpr TimeSpan span_of(const FaultNote& fault) {
  return {fault.from, fault.until};
}

}  // namespace holdfast::inline lab::check
