#pragma once

#include "service/settings/encoder_settings.h"

namespace holdfast::inline service {

// Stores this host's generation, or gives `settings` the stored one if that is higher. So a config file that
// is copied from another host does not undo a move.
void keep_generation(EncoderSettings& settings);

}  // namespace holdfast::inline service
