#pragma once

#include <memory>

#include "codec/source.h"
#include "net/event_loop.h"
#include "settings/settings.h"

namespace holdfast {

// The real input that the settings name, or else a synthetic screen. Throws with one line that names the
// cause.
std::unique_ptr<Source> open_source(const EncoderSettings& settings, EventLoop& loop);

}  // namespace holdfast
