#include "service/campus/campus_watch.h"

#include <algorithm>
#include <utility>

#include "core/base/saturating.h"

namespace holdfast::inline service {

void CampusWatch::observe(Instant now, std::chrono::sys_seconds wall, Roster roster) {
  if (now - now_ > kNewsLasts / 2) std::tie(deaf_since_, listening_since_) = std::pair(now_, now);
  now_ = now;
  wall_ = wall;
  roster_ = std::move(roster);
  auto former_lectures = std::exchange(lectures_, {});
  for (const RosterLecture& listed : roster_.lectures) {
    if (listed.state != RosterLecture::State::kOpen) continue;
    Lecture& lecture = lectures_[listed.id] = std::move(former_lectures[listed.id]);
    auto former = std::exchange(lecture.encoders, {});
    for (const RosterEncoder& encoder : listed.encoders)
      lecture.encoders[encoder.admin] = std::move(former[encoder.admin]);
    const auto stopped =
        std::ranges::find_if(listed.encoders, [](const auto& each) { return !each.fault.empty(); });
    if (stopped != listed.encoders.end()) lecture.stopped = *stopped;
    if (!listed.encoders.empty()) lecture.asked_since = std::min(lecture.asked_since, now);
    const auto* heard = speaker(listed.id);
    const bool is_fed = heard != nullptr && heard->second.summary && heard->second.summary->has_source;
    lecture.unfed_since = listed.called_ingest && !is_fed ? std::min(lecture.unfed_since, now) : kNever;
  }
  auto former_hosts = std::exchange(hosts_, {});
  for (const RosterHost& listed : roster_.hosts) {
    const Host& former = former_hosts[{listed.role, listed.id}];
    const bool has_crashed = former.life != 0 && former.life != listed.life && !former.was_draining;
    hosts_[{listed.role, listed.id}] = {listed.life, listed.is_draining,
                                        has_crashed ? now : former.crashed_at};
  }
}

void CampusWatch::hear(Instant now, const RosterLecture& lecture, const std::string& admin,
                       tl::expected<LectureSummary, std::string> answer) {
  const auto watched = lectures_.find(lecture.id);
  if (watched == lectures_.end() || !watched->second.encoders.contains(admin)) return;
  Encoder& encoder = watched->second.encoders[admin];
  encoder.error = !answer                            ? answer.error()
                  : answer->stream != lecture.stream ? "another stream's encoder answers"
                                                     : "";
  if (!encoder.error.empty()) return;
  watched->second.stopped.reset();
  // Both encoders count the whole class.
  if (encoder.summary && answer->leads) {
    freezes_ += minus_or_zero(answer->freezes, encoder.summary->freezes);
    refusals_ += minus_or_zero(answer->refusals, encoder.summary->refusals);
  }
  if (answer->has_begun) watched->second.has_begun = true;
  encoder.summary = *std::move(answer);
  encoder.heard_at = now;
}

const CampusWatch::Lecture* CampusWatch::lecture(LectureId id) const {
  const auto found = lectures_.find(id);
  return found == lectures_.end() ? nullptr : &found->second;
}

const std::pair<const std::string, CampusWatch::Encoder>* CampusWatch::speaker(LectureId id) const {
  const Lecture* watched = lecture(id);
  if (watched == nullptr || watched->encoders.empty()) return nullptr;
  const auto rank = [&](const auto& entry) {
    const std::optional<LectureSummary>& summary = entry.second.summary;
    return summary && entry.second.heard_at > now_ - kNewsLasts
               ? std::optional(std::tuple(entry.second.error.empty(), summary->leads, summary->term))
               : std::nullopt;
  };
  const auto best = std::ranges::max_element(watched->encoders, {}, rank);
  return rank(*best) ? &*best : nullptr;
}

Instant CampusWatch::crashed_at(const RosterHost& host) const {
  return hosts_.at({host.role, host.id}).crashed_at;
}

}  // namespace holdfast::inline service
