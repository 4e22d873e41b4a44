#pragma once

#include "lab/world/fault.h"
#include "service/records/record_store.h"

// What the checker is told of the world. `start` is the start of the run on the recorders' clock.
namespace holdfast::inline lab {

// The run's start, and every relay, viewer and break.
void note_world(const World& world, TrueTime start, RecordStore& store);
void note_fault(const World& world, const Fault& fault, TrueTime start, RecordStore& store);

}  // namespace holdfast::inline lab
