#include "lab/swarm/live_schedule.h"

#include "lab/world/notes.h"
#include "service/records/record_store.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kKeyPollPeriod = 3ms;

bool names_viewers(const TargetSpec& target) {
  using Kind = TargetSpec::Kind;
  return target.kind == Kind::kViewers || target.kind == Kind::kGroups || target.kind == Kind::kItsViewers;
}

}  // namespace

LiveSchedule::LiveSchedule(const World& world, const RunClock& clock, std::filesystem::path records,
                           Questions questions)
    : world_(world),
      schedule_(world),
      clock_(clock),
      records_(std::move(records)),
      questions_(std::move(questions)) {
  for (const FaultSpec& event : world.scenario().events) {
    if (event.after_key_ms) keys_seen_[event.who.lecture];
  }
}

void LiveSchedule::read_key_frames(std::optional<std::uint32_t> lecture) {
  const std::vector<TrueTime> keys =
      read_encoders_progress(records_, lecture ? noted_id(world_, *lecture) : LectureId{}).key_frames;
  for (std::size_t& seen = keys_seen_[lecture]; seen < keys.size(); ++seen)
    schedule_.on_key_frame(keys[seen] - clock_.start(), lecture);
}

std::vector<Fault> LiveSchedule::wait(TrueTime limit) {
  const TrueTime now = clock_.now();
  // A key frame is read a little after it is made.
  const TrueTime if_key = schedule_.earliest_due(now - kKeyPollPeriod);
  if (!records_.empty() && if_key < schedule_.next_due()) {
    for (const auto& [lecture, seen] : keys_seen_) read_key_frames(lecture);
    limit = std::min(limit, std::max(if_key, now + kKeyPollPeriod));
  }
  clock_.sleep_until(std::min(limit, schedule_.next_due()));
  return schedule_.take_due(clock_.now(), *this);
}

std::uint32_t LiveSchedule::newest_maker(std::uint32_t lecture) const {
  return records_.empty() ? 0 : read_encoders_progress(records_, noted_id(world_, lecture)).newest_maker;
}

bool names_hub(const FaultSpec& event) {
  return event.who.kind == TargetSpec::Kind::kHub ||
         (event.peer && event.peer->kind == TargetSpec::Kind::kHub);
}

bool acts_on_viewers(const Fault& fault) {
  return !fault.target.is_server() || (fault.kind == Disruption::kPartition &&
                                       std::ranges::none_of(fault.peers.listed, &Party::is_server));
}

bool acts_on_viewers(const FaultSpec& event) {
  return names_viewers(event.who) || (event.peer && names_viewers(*event.peer));
}

}  // namespace holdfast::inline lab
