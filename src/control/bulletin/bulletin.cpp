#include "control/bulletin/bulletin.h"

#include <charconv>

namespace holdfast::inline control {
namespace {

constexpr std::array<std::string_view, 4> kKinds{"relay-", "agent-", "ingest-", "recorder-"};

}  // namespace

std::string format_host_id(HostId id) {
  return std::string(kKinds.at(raw(id.kind))) + std::to_string(id.number);
}

std::optional<HostId> parse_host_id(std::string_view text) {
  const auto* kind = std::ranges::find(kKinds, text.substr(0, text.find('-') + 1));
  if (kind == kKinds.end()) return std::nullopt;
  HostId id{static_cast<HostKind>(kind - kKinds.begin())};
  std::from_chars(text.begin() + kind->size(), text.end(), id.number);
  return format_host_id(id) == text && id.number != UINT32_MAX ? std::optional(id) : std::nullopt;
}

// One that release 0.6.0 has stored lists only the last ends.
sys_seconds Bulletin::horizon() const {
  return ends_listed_from == sys_seconds{} ? made_at - 1min : ends_listed_from;
}

bool Bulletin::has_ended(LectureId id) const {
  return !lectures.contains(id) && (ended.contains(id) || closed.contains(id) || start_by_id(id) < horizon());
}

void Bulletin::end(sys_seconds now, LectureId id) {
  lectures.erase(id);
  ended.try_emplace(id, std::max(start_by_id(id), now) + kEndListedFor);
}

void Bulletin::set_recalled(bool is_recalled) {
  for (auto& [id, lecture] : lectures) lecture.plan.is_recalled = is_recalled;
}

std::vector<std::string> page_entrances(const Bulletin& bulletin) {
  std::vector<std::string> urls;
  for (const auto& [id, host] : bulletin.hosts) {
    if (!host.is_retired && !host.offer.entrances.page.empty()) urls.push_back(host.offer.entrances.page);
  }
  return urls;
}

std::vector<Address> relays_beside(HostId own, const Bulletin& bulletin) {
  std::vector<Address> relays;
  for (const auto& [id, host] : bulletin.hosts) {
    if (id.kind == HostKind::kRelay && id != own) relays.push_back(host.offer.address);
  }
  return relays;
}

std::size_t Bulletin::lectures_on(HostId host) const {
  return static_cast<std::size_t>(std::ranges::count_if(lectures, [&](const auto& each) {
    const OpenLecture& lecture = each.second;
    if (host.kind == HostKind::kAgent) return std::ranges::count(lecture.agents, host.number) > 0;
    if (host.kind == HostKind::kRecorder) return std::ranges::count(lecture.recorders, host.number) > 0;
    return host.kind == HostKind::kRelay &&
           std::ranges::count(lecture.plan.relays, RelayId{host.number}, &PlannedRelay::id) > 0;
  }));
}

}  // namespace holdfast::inline control
