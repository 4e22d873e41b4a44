#pragma once

#include <set>

#include "service/records/record_store.h"

namespace holdfast::inline service {

// Copies about a hundredth of a large run: the notes, what servers did apart from viewers, every change of a
// seat, the pictures on both sides of each long gap, and all the events of the `traced` viewers.
void write_excerpt(const Records& records, const std::set<ViewerNumber>& traced, RecordStore& excerpt);

}  // namespace holdfast::inline service
