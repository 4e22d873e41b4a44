#pragma once

#include <filesystem>

#include "core/base/cut.h"

namespace holdfast::inline media {

// Adds to an archive what it needs to play as before once all that is in those cuts has been blanked: a
// stand-in for each entry there, and a checkpoint of each later picture that was coded as a change of one of
// them. Throws if it cannot read or write.
void bridge_cuts(const std::filesystem::path& archive, const Cuts& cuts);

}  // namespace holdfast::inline media
