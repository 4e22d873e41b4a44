#pragma once

#include <cstdint>

#include "media/input/input_place.h"

namespace holdfast::inline media {

// Marks of inputs that name other files, by what those hold and not by their names: the next lecture may
// take the place of the last. They are zero if a file cannot be read, or names others in its turn.

std::uint32_t mark_of_listed_files(const InputPlace& list);
// Also zero unless it plays a film, once and as fast as it is read.
std::uint32_t mark_of_graphs_films(const InputPlace& graph);

}  // namespace holdfast::inline media
