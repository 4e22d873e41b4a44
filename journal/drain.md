# Draining a relay

The figures and the viewer's rules here are from before version 0.3.0. A drain still hands viewers over, by the rules of
[A spare relay for every viewer](spare-relay.md).

## The problem

A relay that just exits costs its viewers a freeze, and the fleet a key frame, since viewers dropped with their relay count
again only after one. An upgrade of 40 relays would do that 40 times. The aim was no key frame, and no gap over 250 ms.

## The choice

Passing sockets to a new process was not built. It would mean moving QUIC's keys and every seat between versions, and it does
nothing for a host that must reboot. Viewers already know how to hold two relays at once, for failover. So a draining relay
tells them to move, vouches for them, and serves them until they have gone. SIGTERM starts that, so `systemctl restart` is safe
with no other step.

## What went wrong first

- **Viewers left too early.** They let go of the old relay at the new one's first word, and were members nowhere for 2 to
  70 ms. No picture showed it, but check 4 failed for 70 of 100 viewers. They now keep the old seat until the new relay says that
  they count, or for 1.5 s. With 4 relays that made a drain take about 1.2 s instead of 0.6.
- **One lost goodbye held a drain for 11.6 s,** until its seat timed out. With 75 viewers on lossy links, most drains lose one.
  A draining relay now gives a silent seat 2 s, and that wait is most of a typical drain.
- **`holdfast drain` timed the relay by its own copy of the settings,** so it reported success when a relay with a shorter timeout
  dropped its viewers. The relay's status now says how much time is left.

## A rolling restart under 3,000 viewers

`holdfast trial scenarios/rolling-restart.json --rolling-restart-at 22`, one run on an otherwise idle VM with 32 vCPUs of AMD EPYC
(Zen 5). Each relay gets SIGTERM once the last is back.

| | |
|---|---|
| all 40 restarted in | 75 s |
| one drain | 0.4 s at least, 0.9 s at the median, 2.7 s at most |
| handovers | 4,371; every viewer moved at least once |
| key frames, refusals, violations of the ten checks | none after the joins; none; none |
| handovers with a gap over 250 ms, from 0.5 s before to 2 s after | none; the worst was 223 ms |
| gaps over 250 ms away from any handover, in the same run | **1**, of 261 ms |

So every handover kept to 250 ms, and the run as a whole missed it once. That gap fell on a slide flip, 32 s after the viewer's
move, when the swarm itself was 65 ms late.

Two runs of earlier commits were on a busy machine. At a load average near 90, with the swarm up to 143 ms late, 6 of 4,382
handovers had a gap over 250 ms, all on slide flips, and the worst was 272 ms; 196 other gaps reached up to 350 ms. The other
run ended after 38 relays, with none in 4,156 handovers and a worst of 225 ms.

## Relays added while live

In `holdfast trial scenarios/added-relays.json`, 36 relays seat 2,808 viewers and refuse 192. Four more start at 25 s. By 30 s all
3,000 were watching, and the ten checks held.

A new relay takes those who are refused, redirected or displaced. Nobody who has a seat is moved to even the load out, since a move
can only cost that viewer something.
