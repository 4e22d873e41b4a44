#pragma once

#include <string>
#include <tl/expected.hpp>

#include "core/base/time.h"
#include "transport/net/addresses.h"
#include "transport/quic/webtransport_client.h"

// Each blocks for a few seconds at most, and gives the time that it took or the cause of its failure.
namespace holdfast::inline service {

using ProbeResult = tl::expected<Duration, std::string>;

// Opens a WebTransport session as a browser would, and closes it without asking for a seat.
ProbeResult probe_webtransport(const WebTransportTarget& target);
// At one address of the target's name.
ProbeResult probe_webtransport(const WebTransportTarget& target, const Address& peer);

// Asks a server's fleet port for an answer sealed with the same secret.
ProbeResult probe_fleet_port(const HostPort& place, const std::string& fleet_secret);

}  // namespace holdfast::inline service
