#pragma once

#include <stop_token>

#include "media/av1/av1_source.h"

namespace holdfast::inline media {

// Each feeds a source until told to stop. With one `start`, a note sounds as the drawn ball lands.
void feed_demo_pictures(const std::stop_token& stop, Instant start, Av1Source& output);
void feed_demo_sound(const std::stop_token& stop, Instant start, Av1Source& output);

}  // namespace holdfast::inline media
