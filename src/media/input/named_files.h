#pragma once

#include <cstdint>

#include "media/input/demuxer.h"
#include "media/input/input_place.h"

namespace holdfast::inline media {

// Marks of inputs that name other files, by what those hold and not by their names: the next lecture may
// take the place of the last. They are zero if a file cannot be read, or if they have no end.

// For one that states its length, such as a closed playlist.
std::uint32_t mark_of_timed_list(const Demuxer& list);
std::uint32_t mark_of_listed_files(const InputPlace& list);
// Also zero unless it plays a film, once and as fast as it is read.
std::uint32_t mark_of_graphs_films(const InputPlace& graph);

}  // namespace holdfast::inline media
