# An AAAA record put Chromium on WebSocket, and `doctor` passed it

**Found by** an independent test of access and the network.

**How it showed.** With A and AAAA records on a relay's name, every Chromium student who had IPv6 watched over WebSocket, with UDP open.

**Cause.** `init` wrote `listen = "0.0.0.0:443"`. Chromium dials WebTransport at the first address of a name only, which is the IPv6 one. `doctor` probed only the IPv4 one.

**Fix.** For a relay that is given by name, `init` writes `[::]:443`, which takes both families, whatever `net.ipv6.bindv6only` says. On a kernel that has no IPv6 it means `0.0.0.0`.
`doctor` probes each address of the name. If its own machine has no route to an IPv6 address, it still fails a relay that listens on IPv4 alone.

An old file's `0.0.0.0` is not widened to IPv6, since that would open a port that the operator's firewall may not cover. The changelog has the step.

**Test.** `operations.names`, and `Addresses.EveryAddressIsIpv4OnAKernelWithNoIpv6`. Chromium on a dual-stack host now watches over WebTransport.
