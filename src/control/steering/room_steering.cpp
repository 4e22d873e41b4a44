#include "control/steering/room_steering.h"

#include <utility>

namespace holdfast::inline control {
namespace {

using Queues = std::map<std::pair<RoomId, bool>, RoomQueue>;  // by room and output

constexpr Duration kSameStamps = 500ms;

// The longest of each output that has a call, even if that is none.
Queues reported_queues(const HeardHosts& hosts) {
  Queues queues;
  for (const auto& [id, host] : hosts) {
    if (host.is_lost()) continue;
    for (const RoomCall& call : host.report.room_calls) {
      RoomQueue& queue = queues[{call.room, call.is_backup}];
      const std::uint32_t late_s = call.late_s > 1 ? call.late_s : 0;
      if (late_s >= queue.late_s) queue = {call.is_backup, late_s, call.on_time_ms, {}, call.stamp};
    }
  }
  return queues;
}

}  // namespace

void note_room_queues(sys_seconds now, const HeardHosts& hosts, Bulletin& next) {
  Queues queues = reported_queues(hosts);
  for (const auto& [room, listed] : std::exchange(next.room_queues, {})) {
    for (const RoomQueue& last : listed) {
      const auto [place, is_unheard] = queues.try_emplace({room, last.is_backup}, last);
      RoomQueue& queue = place->second;
      // The oldest that still fits tells best whether a new call goes on from it.
      if (queue.stamp == StampTime{} || std::chrono::abs(lateness_by(last.stamp, queue.stamp)) <= kSameStamps)
        queue.stamp = last.stamp;
      if (is_unheard) {
        if (queue.unheard_from == sys_seconds{}) queue.unheard_from = now;
        if (now >= queue.unheard_from + kQueueIsListedFor) queues.erase(place);
      } else if (queue.late_s <= last.late_s && 2 * std::uint64_t{queue.late_s} >= last.late_s) {
        // Each change is a bulletin for every host to store.
        queue.late_s = last.late_s;
        queue.on_time_ms = last.on_time_ms;
      }
    }
  }
  for (const auto& [output, queue] : queues) {
    if ((queue.late_s > 0 || queue.stamp != StampTime{}) && next.rooms.contains(output.first))
      next.room_queues[output.first].push_back(queue);
  }
}

void note_presenters_pauses(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures) {
  for (const auto& [id, host] : hosts) {
    for (const EncoderReport& encoder : host.report.encoders) {
      if (const auto open = lectures.find(encoder.lecture); open != lectures.end())
        open->second.pause_turns = std::max(open->second.pause_turns, encoder.pause_turns);
    }
  }
}

}  // namespace holdfast::inline control
