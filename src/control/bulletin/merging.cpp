#include "control/bulletin/merging.h"

#include <utility>

#include "core/wire/lecture_id.h"

namespace holdfast::inline control {
namespace {

bool lacks_end(const Bulletin& bulletin, const BookedLecture& closed) {
  return closed.state != BookedLecture::State::kPlanned && !bulletin.has_ended(closed.id) &&
         (bulletin.closed.size() < kMaxClosedLectures || bulletin.lectures.contains(closed.id));
}

void take_ends(Bulletin& next, const Bulletin& other) {
  for (const auto& [id, booking] : other.closed) {
    if (!lacks_end(next, booking)) continue;
    next.closed[id] = booking;
    if (next.lectures.contains(id)) next.end(next.made_at, id);
  }
  for (const auto& [id, listed_until] : other.ended) {
    if (start_by_id(id) >= next.horizon() || next.lectures.contains(id)) next.end(next.made_at, id);
  }
}

void take_later_hosts(OpenLecture& lecture, const OpenLecture& other) {
  const OpenLecture own = lecture;
  if (other.plan.voter_round > own.plan.voter_round || (other.is_placed() && !own.is_placed())) {
    lecture = other;
    lecture.booking = own.booking;
  }
  for (const OpenLecture* each : {&own, &other}) {
    const std::size_t slots = std::min(
        {lecture.agents.size(), lecture.replaced.size(), each->agents.size(), each->replaced.size()});
    for (std::size_t slot = 0; slot < slots; ++slot) {
      if (each->plan.encoders[slot].generation <= lecture.plan.encoders[slot].generation) continue;
      lecture.plan.encoders[slot] = each->plan.encoders[slot];
      lecture.agents[slot] = each->agents[slot];
      lecture.replaced[slot] = each->replaced[slot];
    }
  }
}

void take_lectures(Bulletin& next, const Bulletin& other) {
  for (const auto& [id, lecture] : other.lectures) {
    if (next.has_ended(id)) continue;
    const auto open = next.lectures.lower_bound(first_of_its_stream(id));
    if (open == next.lectures.end() || !are_of_one_stream(open->first, id)) {
      next.lectures[id] = lecture;
    } else if (open->first == id) {
      const Take take = std::max(open->second.take, lecture.take);
      const std::uint32_t pause_turns = std::max(open->second.pause_turns, lecture.pause_turns);
      take_later_hosts(open->second, lecture);
      open->second.pause_turns = pause_turns;
      if (open->second.take != Take{}) open->second.take = take;
      open->second.booking = reconciled(open->second.booking, lecture.booking);
    } else {
      next.end(next.made_at, id);
      continue;
    }
    for (const PlannedRelay& relay : next.lectures[id].plan.relays) {
      if (const auto host = other.hosts.find(host_of(relay.id)); host != other.hosts.end())
        next.hosts.insert(*host);
    }
  }
}

bool needs_pauses(const Bulletin& bulletin, LectureId id, const std::vector<RecordingPause>& pauses) {
  const bool was_turned_off = !pauses.empty() && pauses.back().from != sys_seconds{};
  return bulletin.lectures.contains(id) || (was_turned_off && bulletin.ended.contains(id));
}

// A restored control service can give a pause the number of one that it has lost. Recorders know a pause by
// its number, and each may know that for either, so both are listed under new ones. By those `last_number`
// rises.
void take_pauses(Bulletin& next, const Bulletin& other, std::uint64_t& last_number) {
  for (const auto& [id, pauses] : other.pauses) {
    if (!needs_pauses(next, id, pauses)) continue;
    std::vector<RecordingPause>& own = next.pauses[id];
    std::vector<RecordingPause> displaced;
    for (const RecordingPause& pause : pauses) {
      const auto place = std::ranges::lower_bound(own, pause.revision, {}, &RecordingPause::revision);
      if (place == own.end() || place->revision != pause.revision) {
        own.insert(place, pause);
      } else if (place->from == pause.from) {
        place->until = std::max(place->until, pause.until);
      } else {
        displaced.push_back(pause.from < place->from ? std::exchange(*place, pause) : pause);
      }
    }
    for (const RecordingPause& pause : displaced) {
      const auto same = std::ranges::find(own, pause.from, &RecordingPause::from);
      if (same == own.end()) {
        const RecordingPause rival = *std::ranges::find(own, pause.revision, &RecordingPause::revision);
        own.emplace_back(rival).revision = ++last_number;
        own.emplace_back(pause).revision = ++last_number;
      } else {
        same->until = std::max(same->until, pause.until);
      }
    }
  }
}

bool lists(const Bulletin& bulletin, LectureId id, const RecordingPause& pause) {
  const auto listed = bulletin.pauses.find(id);
  return listed != bulletin.pauses.end() &&
         std::ranges::any_of(listed->second, [&](const RecordingPause& own) {
           return own.from == pause.from && own.revision >= pause.revision;
         });
}

void mark_lost_pauses(Bulletin& next, const Bulletin& own) {
  for (auto& [id, pauses] : next.pauses) {
    for (RecordingPause& pause : pauses) pause.was_lost = pause.was_lost || !lists(own, id, pause);
  }
}

bool forgets_pauses(const Bulletin& next, const Bulletin& last) {
  if (next.ends_listed_from == sys_seconds{}) return false;  // release 0.6.0 lists none
  return std::ranges::any_of(last.pauses, [&](const auto& each) {
    const auto is_lost = [&](const RecordingPause& pause) { return !lists(next, each.first, pause); };
    return needs_pauses(next, each.first, each.second) && std::ranges::any_of(each.second, is_lost);
  });
}

}  // namespace

bool forgets_lectures(const Bulletin& next, const Bulletin& last) {
  const auto is_dropped = [&](const auto& each) {
    const auto kept = next.lectures.find(each.first);
    if (kept == next.lectures.end()) return !next.has_ended(each.first);
    return reconciled(kept->second.booking, each.second.booking) != kept->second.booking;
  };
  CampusRooms rooms = next.rooms;
  return take_rooms(rooms, last.rooms) || std::ranges::any_of(last.lectures, is_dropped) ||
         forgets_pauses(next, last) ||
         std::ranges::any_of(last.ended, [&](const auto& each) { return !next.has_ended(each.first); }) ||
         std::ranges::any_of(last.closed, [&](const auto& each) { return lacks_end(next, each.second); });
}

Bulletin merged(const Bulletin& own, const Bulletin& theirs) {
  const bool is_theirs_later = theirs.revision > own.revision && theirs.made_at >= own.made_at;
  const Bulletin& later = is_theirs_later ? theirs : own;
  const Bulletin& earlier = is_theirs_later ? own : theirs;
  Bulletin next = later;
  next.secret_lent_from = std::max(own.secret_lent_from, theirs.secret_lent_from);
  take_rooms(next.rooms, earlier.rooms);
  take_ends(next, earlier);
  take_lectures(next, earlier);
  std::uint64_t last_number = std::max(own.revision, theirs.revision);
  take_pauses(next, earlier, last_number);
  mark_lost_pauses(next, own);
  if (next == later && later.revision >= earlier.revision) return next;
  next.revision = last_number + 1;
  for (auto& [id, lecture] : next.lectures) {
    lecture.plan.revision = next.revision;
    if (lecture.plan.former_voters.empty()) continue;
    // A host's revision no longer shows which of the two it has kept.
    lecture.voters_named_at = next.revision;
    lecture.voters_known_at = 0;
  }
  return next;
}

}  // namespace holdfast::inline control
