#pragma once

#include "lab/world/fault.h"
#include "service/records/record_store.h"

// What the checker is told of the world. `start` is the start of the run on the recorders' clock.
namespace holdfast::inline lab {

// The run's start, and every relay, viewer and break.
void note_world(const World& world, TrueTime start, RecordStore& store);
void note_fault(const World& world, Fault fault, TrueTime start, RecordStore& store);

// None if the scenario names no lectures.
LectureId noted_id(const World& world, std::uint32_t lecture);

}  // namespace holdfast::inline lab
