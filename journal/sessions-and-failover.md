# Sessions, membership and failover

This is the design of version 0.2.0. Its sessions and leases remain. [A spare relay](spare-relay.md) replaced the viewer's failover, and
[a spare parent](spare-parent.md) the relay's. [A standby encoder](standby-encoder.md) changed what follows an encoder's restart.

**Problem.** A break of 1,300 ms must cost no key, and a relay lost for 1,500 ms must stop counting. Between them lie 200 ms, and reports come
every 105 ms.

**Options.** One lease on stamps cannot do both: after a 1,300 ms break the newest report can be 1,530 ms old. We separate *being counted* (a report
under 1,500 ms old) from *having a session*. At first a session lasted 1,700 ms on stamps alone, so a relay paused for 1,650 ms was left out of
declarations and then counted again with no key. Plain silence needs no round trip, so it can tell 1,300 ms from 1,500: a session now also ends when either side has
heard nothing for 1,500 ms. The lease on stamps stays, against late and replayed messages.

A report's age is measured from the parent's own stamp, which the child returns.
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

**The second round** traced the failures of checks 4 to 7 in 13,000 seeds, and of rolling restarts on real processes. Most came from one mistake: a stand-in
was treated as less than a seat.

| failure | rule now |
|---|---|
| The encoder paused, the stand-in said that it was cut off, and the search asked that same relay again and lost the seat | both seats are judged by one rule, and no relay is asked while a seat there may still work |
| Between short pauses of its relay a viewer gave up its stand-in, and could not get it back | its own relay must first answer for as long as the stand-in had to, up to 1 s. Each new silence gets the full 1.5 s |
| A joiner waited 1.5 s on a stand-in, with no key, for a relay that was dead | with no picture of the stream there is nothing to go back to, so it moves at once |
| Over an uplink with 30% loss a relay kept up with the stream and got no key in time, and its joiners waited 10 s | a seat that sends a viewer with no picture nothing for 2.6 s is failing |
| A seat was given up for a refusal from an earlier silence; other refusals were held 1.5 s too late | a refusal is accepted after 2 s without a picture |
| Redirects led to relays that had just died, and the viewer then tried every dead contact in turn | it keeps the connection that redirected it and asks again after 750 ms; relays that it is already dialing come last |
| Packets replayed 4 s late matched the one-byte echo, and a dead relay seemed alive | only a packet newer than all before it is a sign of life |
| A viewer was handed over, its next relay was killed, and it counted at a third with no key (check 4) | a handover is good for one seat. It is in every feedback, so a stand-in from before the drain hears of it |
| A member trailed because its relay was being cut off, and was promoted again before the relay knew (check 4) | after trailing it waits 605 ms |
| Anyone could claim to have been watching, and so reserve seats | the claim must name the epoch, which only a seat reveals. That needs no secret and no new field, but one who has watched can pass it on |

**The third round** found timers that ran on when they had nothing to protect, or that stood in for evidence.

| failure | rule now |
|---|---|
| A viewer gave up its stand-in 100 ms after its own relay had died again, which was not yet silence | the relay must answer a message sent after its probation ended |
| After a new encoder run a viewer waited 1.5 s at a relay that was cut off | patience saves only a key, so with no picture of this run it waits 300 ms |
| A refused viewer asked again, and chased seats for the 3 s of one who is watching | it has a joiner's 1.5 s |
| A relay said that it was cut off just after waking, and asking again took 750 ms and a handshake | a viewer whose own relay is silent keeps one such connection, and asks again after 300 ms |
| With six connections in use, or no relay to dial, a turn to dial was lost for 450 ms | it is tried again after 75 ms |
| A joiner's relay restarted at once, and was not asked again for 1.5 s | with no picture yet it waits 600 ms |
| A run's first key was passed over for a viewer whose link had just been slow | whoever was seated before that key has waited for it |

Faults that follow each other with no break still cost a key once they add up to over 1.5 s, as the promises require.

**What the later rounds cost.** `faults.json` on real processes, alternating ea735af and 1e7ecc0 on an idle machine, seeds 1 to 3: the worst gap under check 5 fell from 411, 450 and 374 ms
to 218, 246 and 280. But failover's p99 rose from 526, 635 and 585 ms to 537, 717 and 743, and its worst from 935 to 1,248 ms, with the median 10 ms lower. A p99 of 270 viewers is the third worst,
so this may be chance; it was not traced. In `sim` it is 560, 519 and 608 ms, against 570, 544 and 556.

**The tree.** Up to 64 relays stay flat, because a hub's death freezes other relays' viewers. A child waits out its session before it looks
for a new parent, or a 1 s pause of a hub would cost thousands of keys. That wait fell from 1.8 s to 1.5 s. Going lower would need a second feed beside a session that
may yet live, which was not built.

A planned move, under a draining hub or when the root tidies, used to end the session first. A referral to the draining hub itself then cost 300 ms, with no
frames and no members. Now the old parent feeds the child until it has a new one, and the members go with it. The first version let a relay keep its children as it
moved, and within 2,000 seeds two relays had become each other's parent on late referrals. They kept each other's sessions alive, with no frames. So a relay that has moved asks its
children to move too.
