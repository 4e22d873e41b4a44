#pragma once

#include "service/settings/control_settings.h"
#include "service/settings/pool_settings.h"
#include "service/settings/settings.h"

namespace holdfast::inline service {

// Whether a server may start: beyond loopback it needs credentials, and some keys need others.
// Each throws std::invalid_argument with one line that says what is missing.
void require_fit(const EncoderSettings& settings);
void require_fit(const RelaySettings& settings);
void require_fit(const ControlSettings& settings);
void require_fit(const AgentSettings& settings);
void require_fit(const IngestSettings& settings);
void require_fit(const RecorderSettings& settings);

// Those with no [relays.N] section.
std::vector<std::uint32_t> unlisted_voters(const EncoderSettings& settings);
// Stricter than an encoder is at its start, when it needs only most of them.
void require_listed_voters(const EncoderSettings& settings);

}  // namespace holdfast::inline service
