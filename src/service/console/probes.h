#pragma once

#include <string>
#include <tl/expected.hpp>

#include "core/base/time.h"
#include "transport/net/addresses.h"
#include "transport/quic/webtransport_client.h"

// Each blocks for a few seconds at most, and gives the time that it took or the cause of its failure.
namespace holdfast::inline service {

using ProbeResult = tl::expected<Duration, std::string>;

// Opens a WebTransport session as a browser would, and closes it without asking for a seat. With
// `takes_refusal`, the refusal of its ticket is as good an answer.
ProbeResult probe_webtransport(const WebTransportTarget& target, bool takes_refusal = false);
// At one address of the target's name.
ProbeResult probe_webtransport(const WebTransportTarget& target, const Address& peer,
                               bool takes_refusal = false);

// Asks a server's fleet port for an answer sealed with the same secret.
ProbeResult probe_fleet_port(const HostPort& place, const std::string& fleet_secret);

// Begins a call to an SRT listener, and goes no further than its first answer.
ProbeResult probe_srt(const HostPort& place);

// Connects, and says nothing.
ProbeResult probe_tcp(const HostPort& place);

}  // namespace holdfast::inline service
