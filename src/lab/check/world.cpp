#include "lab/check/world.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>

#include "lab/check/bounds.h"
#include "service/records/dump.h"

namespace holdfast::inline lab::check {
namespace {

constexpr Duration kWithinSite = 500us;

void file(World& world, const RunStartNote& note) {
  if (world.start != nullptr) {
    throw std::runtime_error("these records hold more than one run");
  }
  world.start = &note;
}

void file(World& world, const RunEndNote& note) {
  world.run.until = std::min(world.run.until, note.at);
}

void file(World& world, const LectureNote& note) {
  world.lecture = &note;
}

void file(World& world, const RelayNote& note) {
  world.relays[note.relay] = &note;
}

void file(World& world, const ViewerNote& note) {
  world.viewers[note.number].note = &note;
}

void file(World& world, const LifeNote& note) {
  if (world.numbers.emplace(note.viewer, note.number).second) {
    world.viewers[note.number].lives.push_back(&note);
  }
}

void file(World& world, const FaultNote& note) {
  if (note.until < note.from) {
    throw std::runtime_error(fmt::format("a fault at {} us ends before it starts", note.from.count()));
  }
  if (note.target == FaultTarget::kViewer) {
    world.viewers[note.id].faults.push_back(&note);
  } else if (blocks(note)) {
    world.server_faults[note.target == FaultTarget::kEncoder ? encoder_id(note.id) : RelayId{note.id}]
        .push_back(&note);
    world.all_server_faults.push_back(&note);
  }
}

void file(World& world, const ViewerBytesNote& note) {
  world.viewers[note.number].sent_bytes += note.bytes;
}

void file(World& world, const RelayCpuNote& note) {
  world.relay_cpu_s = world.relay_cpu_s.value_or(0) + note.seconds;
}

void file(World& world, const UsageNote& note) {
  world.usage.push_back(&note);
}

void file(World& world, const ServerBytesNote& note) {
  world.server_sent_bytes = world.server_sent_bytes.value_or(0) + note.bytes;
}

Duration between_sites(const World& world, RelayId one, RelayId other) {
  const auto first = world.relays.find(one);
  const auto second = world.relays.find(other);
  if (first == world.relays.end() || second == world.relays.end() ||
      first->second->site == second->second->site) {
    return {};
  }
  return first->second->core_round_trip + second->second->core_round_trip;
}

}  // namespace

bool blocks(const FaultNote& fault) {
  const FaultKind kind = fault.kind;
  if (kind == FaultKind::kSlow) return fault.share < 0.5;
  return kind != FaultKind::kClock && kind != FaultKind::kReplay && kind != FaultKind::kGroupRate;
}

bool pauses(const FaultNote& fault) {
  return fault.kind == FaultKind::kPause || (fault.kind == FaultKind::kSlow && fault.share == 0);
}

bool has_peer(const FaultNote& fault, RelayId server) {
  return fault.kind == FaultKind::kPartition &&
         (std::ranges::count(fault.peer_servers, is_encoder(server) ? kRoot : server) != 0 ||
          std::ranges::count(fault.peer_encoders, server, encoder_id) != 0);
}

bool parts_from(const FaultNote& fault, const ViewerNote* viewer) {
  return fault.kind == FaultKind::kPartition &&
         (fault.peer_all_viewers ||
          (viewer != nullptr && std::ranges::count(fault.peer_viewers, viewer->number) != 0));
}

World::World(const Records& records) {
  for (const LabNote& note : records.notes) {
    std::visit([&](const auto& alternative) { file(*this, alternative); }, note);
  }
  std::ranges::stable_sort(all_server_faults, {}, &FaultNote::from);
  run.from = start_of(records);
  if (is_described() && (run.until == kForever || run.until <= run.from)) {
    throw std::runtime_error("the run has no end in the lab's notes: it was cut short, or notes are missing");
  }
  for (auto& [number, viewer] : viewers) {
    if (viewer.note == nullptr) {
      throw std::runtime_error(fmt::format("the lab's notes name viewer {} but do not describe it", number));
    }
    std::ranges::sort(viewer.lives, {}, &LifeNote::born);
  }
}

std::string World::name_of(ViewerId viewer) const {
  const auto number = numbers.find(viewer);
  if (number == numbers.end()) {
    return fmt::format("viewer {:016x}", raw(viewer));
  }
  return fmt::format("viewer {} ({})", number->second, viewers.at(number->second).note->link);
}

const Faults& World::faults_of(RelayId server) const {
  static const Faults none;
  const auto found = server_faults.find(server);
  return found == server_faults.end() ? none : found->second;
}

Duration World::round_trip(RelayId parent, RelayId child) const {
  if (!is_encoder(parent)) {
    return std::max(kWithinSite, between_sites(*this, parent, child));
  }
  const auto relay = relays.find(child);
  return is_described() && relay != relays.end() ? start->encoder_round_trip + relay->second->core_round_trip
                                                 : Duration{};
}

Duration World::round_trip(const ViewerNote* viewer, RelayId relay) const {
  return viewer == nullptr ? kUnknownRoundTrip
                           : viewer->round_trip + between_sites(*this, viewer->home, relay);
}

}  // namespace holdfast::inline lab::check
