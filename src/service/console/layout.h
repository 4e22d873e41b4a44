#pragma once

#include <optional>
#include <string>
#include <vector>

#include "service/settings/settings.h"

namespace holdfast::inline service {

// The loss of one site that two encoders would not get over, and the cure. A relay that names no site is one
// by itself, and an encoder that names none may be at any.
std::optional<std::string> layout_warning(const std::vector<EncoderSettings>& encoders);

}  // namespace holdfast::inline service
