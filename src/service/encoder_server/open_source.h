#pragma once

#include <functional>
#include <memory>

#include "core/source/source.h"
#include "service/settings/settings.h"
#include "transport/net/event_loop.h"

namespace holdfast::inline service {

// Gets each packet of an input's sound, on the loop.
using OnSound = std::function<void(ByteView opus)>;

// How long a screen that the encoder draws itself has been showing already.
Duration shown_for(const EncoderSettings& settings);

// The input that the settings name. Throws with one line that names the cause.
std::unique_ptr<Source> open_source(const EncoderSettings& settings, EventLoop& loop,
                                    const OnSound& on_sound);

}  // namespace holdfast::inline service
