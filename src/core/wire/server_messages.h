#pragma once

// Between a relay and its parent. Each datagram is a SessionId (zero before there is one), then a message.
#include "core/wire/beacons.h"
#include "core/wire/holdings_report.h"
#include "core/wire/offers.h"
#include "core/wire/sessions.h"
#include "core/wire/votes.h"
