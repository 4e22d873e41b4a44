#pragma once

// What a server process is told when it starts. An empty text is "not set", and port 0 is "any free port".
#include "service/settings/encoder_settings.h"
#include "service/settings/relay_settings.h"
