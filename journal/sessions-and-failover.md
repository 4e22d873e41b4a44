# Sessions, membership and failover

**Problem.** A break of 1,300 ms must cost no key, and a relay lost for 1,500 ms must stop counting. Between them lie 200 ms, and reports come
every 105 ms.

**Options.** One lease cannot do both: after a 1,300 ms break the newest report can be 1,530 ms old. We separate *being counted* (a report
under 1,500 ms old) from *having a session* (1,700 ms). A report's age is measured from the parent's own stamp, which the child returns.
The obvious alternative, time since the report arrived, counts a dead relay: an encoder that wakes from a pause reads seconds-old reports
from its socket. The root also computes the slowest member's lag itself, from a frame id, since a relay that is cut off sees no new frames and thinks
that nobody trails.

**Failover.** A viewer cannot tell its relay's death from its own outage. Moving at once costs a key in every outage; waiting 1.5 s misses
the 1 s target. So after 300 ms it watches through a stand-in and keeps its seat, and commits only 1.5 s after *another relay has answered*.
In `faults.json` the first version gave a picture within 684 ms at p99. Far viewers keep a standby connection, since three round trips
and one lost handshake packet would take the whole second.

**What the fault search found.** None was a wrong picture. The first 1,000 seeds had 51 failures; each became a rule.

| failure | rule now |
|---|---|
| Only the uplink was cut, keep-alives still came, and viewers sat for 10 s | a relay that does not echo the viewer counts as silent |
| Beacons crossed a link that frames could not, so nobody moved | a relay that lacks a spine frame 1.35 s after hearing of it is cut off |
| After a long encoder pause, members were promoted 120 ms before the common frame caught up (check 3) | no promotion while it is over 3 s old |
| Two connections asked one relay; the second took the seat, and the viewer closed it | one request to each relay |
| The only free seats were on a relay that viewers could not reach, and they were redirected for 9 s | a refusal after 1.5 s of redirects (3 s for one who was watching), and only if the free seats would fit on three relays: a plain cap of five redirects came first, and under it 51 viewers were refused in `open-day.json`, with 28,000 seats free |
| A joiner showed the dead encoder's picture, then waited 2 s for the new one | no old picture is shown while the encoder is quiet |

Two more came from real processes. Refused viewers shook hands again for each retry, which alone filled a core at threefold overload; they now
keep the connection. And a shared key cleared the pin 300 ms before relays had that key, so they judged members on 30 s of old spine and demoted them all.

**The tree.** Up to 64 relays stay flat, because a hub's death freezes other relays' viewers. A child waits out its lease before it looks
for a new parent, or a 1 s pause of a hub would cost thousands of keys.
