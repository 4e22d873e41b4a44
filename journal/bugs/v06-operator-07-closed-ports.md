# `doctor` passed a campus with closed ports

**Found by** an independent test of the operator's tools.

**How it showed.** With the pool's UDP, or either of the ingest's ports, closed, no check failed.

**Cause.** It tried only the pool's TCP.

**Fix.** An agent answers a sealed probe at its first port while no encoder needs that. `doctor` sends one, begins an SRT handshake with each ingest host, and fetches from its page's port.

**Test.** `test_doctor_names_each_closed_port` in `operations.own_name`.

**Not taken.** Waiting for the ICMP error of a port with no listener needs no change to the agent, but a firewall that rejects sends the same.

**What is left.** Only the first port of a range is tried, and only from the host that runs `doctor`. The ports of RTMP and WHIP are not.
