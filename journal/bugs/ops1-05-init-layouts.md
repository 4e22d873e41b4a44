# `init` wrote files on which a relay could not start

**Found by** an independent test of the operator's tools.

**How it showed.** With only the standby on IPv6, every relay exited 2. Relays on 127.0.0.1 and 127.0.0.2 shared an admin port.

**Cause.** The family came from the first encoder alone, and hosts were compared as text.

**Fix.** If either encoder is an IPv6 address, all servers listen on `[::]`. All loopback addresses are one host, for the encoders too. A pair of encoders that no loopback socket could join is refused.

**Test.** `ConfigTest.AllStarterServersCanReachAStandbyOnIpv6` and `StarterServersOnLoopbackShareNoAdminPort`.

`init` asks no DNS, so for an encoder whose name has only an AAAA record it still writes `0.0.0.0`. The relay then names the setting to change.
