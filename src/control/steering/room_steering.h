#pragma once

#include "control/steering/host_roll.h"

// What hosts have learned that keeps a room from the wrong eyes, and that their successors must know too.
namespace holdfast::inline control {

// For so long after its call was last heard of, a sender may come back with its queue.
inline constexpr std::chrono::minutes kQueueIsListedFor{10};

void note_room_queues(sys_seconds now, const HeardHosts& hosts, Bulletin& next);
void note_presenters_pauses(const HeardHosts& hosts, std::map<LectureId, OpenLecture>& lectures);

}  // namespace holdfast::inline control
