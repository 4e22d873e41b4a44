# Gaps that only real processes had

**Problem.** The worst gaps in `trial` were two to four times those in `sim`, and nearly all of them were far viewers'. Those viewers asked a spare for frames dozens of times a run, and after each request the
feeder's packets came about 60 ms late. We had [treated the symptom](feeder-and-counter.md#false-alarms-on-far-links) with a rule for round trips of 100 to 200 ms.

## The cause was the swarm

We first guessed at the viewer's QUIC window, or at the spare's burst. But `sim --quic` runs the same ngtcp2, and it showed no more requests than plain `sim`. That left the swarm.

To save a wake-up, a connection in the swarm asked the link model for a packet's fate as soon as it read the packet, half a round trip ahead of time. It stopped doing so near a fault, and for as long as it had
other packets waiting. A far feeder always has some waiting, so after the first fault it asked on time for ever. An idle spare had none, and went on asking ahead.
One packet from the spare so moved the shared queue 50 to 70 ms into the future, and the feeder's packets lined up behind it. That looked like a stall, so the viewer asked the spare, which sent more packets.

The shortcut is deleted (439a576). The link now meets packets in order of time, as it does in `sim`. The swarm's CPU time rose by 0 to 6%. With 90 far viewers, the seats taken fell from 1,022 to 276, against 287 in `sim`.

Each row is one pair of full trials, in turn, on an idle VM with 32 vCPUs of AMD EPYC. The cores are the same in each pair.

| scenario, seed | worst raw gap, ms, before and after | freezes | lowest fps |
|---|---|---|---|
| `lecture`, 210 | 185, 102 | 0, 0 | 28.8, 29.7 |
| `rough-day`, 205 | 532, 136 | 7, 0 | 27.3, 29.7 |
| `quarrybend`, 204 | 309, 121 | 496, 0 | 26.6, 29.7 |

Nearly all of the 496 freezes came from one moment at which the swarm was 256 ms late, and not from the shortcut.

When `trial` and `sim` disagree, run `sim --quic` first. It takes seconds, and tells the transport from the rig.

## What changed in the product

The figures in this section are from `sim`.

**Stalls.** With 90 far viewers, four seeds had 172 to 217 needless seats with the special rule, and 368 to 411 without it. The worst gaps were the same. Allowing every viewer 30 ms more for one lost report gave 173 to 226,
so that replaced the rule (8025729).

**The first picture.** A far join is three round trips, about 350 ms of key and one more round trip. Most joins of over a second had also lost a handshake packet. These figures are the p99 of a lecture's joins,
estimated from runs of its three weakest classes.

| change | p99, ms | verdict |
|---|---|---|
| none | 1,045 | |
| the key goes with the welcome, and does not wait for the next frame | 1,031 | kept |
| a second handshake after 100 ms, with WebSocket beside it | 984 | A WebSocket that wins is slow with the key. |
| the same, with WebSocket still at 200 ms | 955 | kept |
| a second handshake after 50 ms, or at once | 933, 934 | Most viewers would race, and fewer would reach the relay that they were sent to. |
| a cap of 140 ms on the round trip that a hello claims | no change | dropped |

On real processes it gained less: 1,065 to 1,018 ms on seed 211.

**A second key after a relay's death.** `quarrybend` failed check 5 when a relay died after it had sent a joiner's whole key, and before it had heard so. It had then signed no handover.
The relay now signs one along with the key, and the viewer uses it once it has verified that key (7767fcd). A viewer that lies gains nothing new, since it could already claim to have verified a key that it was sent.
With 100 joiners in the last 1.8 s of a relay's life, twelve seeds had over 60 needless keys before, and none after.

**Two stale figures.** A viewer forgot a relay's silence when it gave up the seat there, so a dead relay stayed its counter for up to 3.2 s. And a relay chose between a replay and a key by the average round trip,
which still held a queue that had drained. With the newest one, `backlog.json` makes 3 keys where it made 9.

## Against 0.3.0

These are pairs of trials, in turn, on the same machine and on new seeds. 0.3.0's swarm had the same shortcut, so it was switched off there too. Today's checker judged both, and the new side is 4f30f52.

| scenario, seed | worst raw gap, ms, old and new | freezes | uneven | first picture p99, ms | checks that failed |
|---|---|---|---|---|---|
| `lecture`, 212 | 233, 195 | 9, 0 | 6.5%, 0.5% | 965, 1,079 | none, none |
| `rough-day`, 213 | 464, 151 | 55, 0 | 7.0%, 0.4% | 896, 1,007 | none, none |
| `quarrybend`, 214 | 4,285, 169 | 251, 0 | 6.9%, 0.4% | 1,049, 1,013 | 7 and 12, none |

The lecture had worst gaps of 102, 121, 134 and 195 ms in four runs, as the cores changed between 439a576 and 4f30f52. [The baseline](baseline.md#040-against-the-baseline-and-030) has three later pairs, with efd09fd.

## What is left

- **A joiner's first seconds.** The gaps of 195 and 169 ms were both those of a viewer on weak Wi-Fi, who was still replaying the spine from its key. It had hardly a frame in hand when a burst of loss took the next step or its
  confirmation. Waiting for more frames before the first picture should cure that, and would make the first picture later still. We did not try it.
- **A relay that loses 60% of its packets** cost one viewer 151 ms, while its spare sent it an anchor of 221 kB. A far viewer had 153 ms soon after an outage.
- **`rough-tree` is too much for 32 cores.** Its 200 relays, the switch and the swarm use 26 of them on average, and its long gaps come mostly at slide flips, on many relays at once. In two runs the swarm was 224 and 71 ms late,
  and the worst gaps were 773 and 315 ms. The first run failed several checks, and the host had kept its CPUs waiting for 121 s. The second failed check 7 for two joiners. We did not prove that the machine is the only cause.
- **No test guards the swarm's order.** One would have to assert on real time.
