# `init` wrote files on which a relay could not start

**Found by** an independent test of the operator's tools.

**How it showed.** With only the standby on IPv6, every relay exited 2. Relays on 127.0.0.1 and 127.0.0.2 shared an admin port.

**Cause.** The family came from the first encoder alone, and hosts were compared as text.

**Fix.** If either encoder is an IPv6 address, all servers listen on `[::]`. All loopback addresses are one host, for the encoders too. A pair of encoders that no loopback socket could join is refused.

**Test.** `ConfigTest.AllStarterServersCanReachAStandbyOnIpv6` and `StarterServersOnLoopbackShareNoAdminPort`.

**Names.** `init` asks no DNS, and wrote `0.0.0.0` for an encoder whose name has only an AAAA record. It now writes `[::]` for any name, which takes in IPv4. On a kernel with no IPv6, the servers' socket reads that as `0.0.0.0`, as the students' does.
The test is `test_the_starter_file_serves_an_encoder_whose_name_has_only_an_ipv6_address` in `operations.names`.
