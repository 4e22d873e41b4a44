# A spare relay for every viewer

This is the design of version 0.3.0. Asking a spare remains, and [the count now stays where it is](feeder-and-counter.md).

**Problem.** In 0.2.0 a viewer took 300 ms of silence for its relay's death, and then dialed another. On `faults.json` a killed relay froze its viewers
for 356 ms at the median and 830 ms at worst. A relay that was only sick, with an uplink that flapped or lost most packets, never stayed silent for long
enough, and its viewers were frozen 39% of the time. The search for a seat had 22 timers, each added for one failure. It also abandoned many handshakes,
which Chromium punishes: after three outages, a failover took 2,654 ms.

**The idea.** Two questions are kept apart. *Who sends me frames* may change at once, since the gate and the checksums make any relay's frames safe. *Who
counts me* changes slowly, since that may cost a key. A viewer has a primary, which counts it, and at most one helper, which only sends.

## Three designs

All three were built on the same links and the same rules for counting.

- **Ask.** The spare is an open connection with a ping each second. After 100 ms without frames the viewer asks it, in one message that has its
  confirmations, the round trip and the rate. Frames come one round trip later.
- **Reserve.** The spare is seated and hears all feedback. It starts unasked when the viewer trails by a round trip and 100 ms. It does not learn of a
  failure from the servers' own links, which was not built: reports are 105 ms apart, so that would be no sooner than a viewer's own 100 ms.
- **Share.** One relay sends the even pieces of each frame and the other the odd ones. Each takes on the other half when its own has arrived and the frame
  is still unconfirmed, so a dead relay is only loss.

The method is `holdfast sim scenarios/relay-faults.json`, seeds 1 and 2: 600 viewers of the lecture's mix on 8 relays, six of which fail in turn, each in
another way. *Calm* is the same with no events. CPU is the relays' total in `holdfast trial`, with 300 viewers on 4 relays for 28 s, on a busy machine.

| design | calm: bytes over a chain | relay CPU, s | killed relay's gap: median, worst | worst raw gap | viewers over 250 ms |
|---|---|---|---|---|---|
| no spare, and 300 ms of silence | 1.641 | 13.8 | 367, 655 ms | 1,080 ms | 68% |
| **Ask** | 1.646 | 14.3 | 111, 169 ms | 269 ms | 0.2% |
| Reserve | 1.760 | 16.8 | 131, 194 ms | 239 ms | 0% |
| Share | 1.738 | 16.2 | 73, 120 ms | 293 ms | 0.1% |

Each CPU figure is one run. The worst raw gap is the worse of the two seeds, and the other figures are their means.

Ask was kept. Share has the shortest failover, but the playout's own reserve already hides most of the difference, and the worst gap comes from a sick
relay and is about the same in all three. We did not trace the extra bytes. Share has parity on two half-frames, and tops up whenever one relay's half is a little late. To
Reserve, a large frame on its way looks just like a viewer that trails. Both break the limit of 3% more bytes, and both
hold two seats for each viewer, which admission would have had to learn to halve. Both are in commit 5562a94, where `kSharesPieces` chooses between them.
They were not polished: Share still failed check 4 about 110 times a run, and Reserve once or twice, with viewers uncounted for a second or two.

## What makes asking cheap

A false alarm was the worry, since 100 ms of silence is common on a weak radio. Three things keep it to 0.3% of the bytes.

- A relay sends something every 40 ms, so one lost packet is not a stall.
- The spare decides. It seats the viewer only if it has a frame that the viewer should have had a round trip and 60 ms ago. A pause of the encoder, or
  a capture skipped for the cap, therefore seats nobody, and the viewer needs no rule for either.
- The new seat starts at the rate that the primary had found.

We expected asking to harm a congested link, and planned a threshold that grows with false alarms. With asking switched off, `thin-links.json`,
`shared-radios.json` and `crowded-radio.json` showed the same frames to within 0.5%, so it was never built. `dips.json` pays 9% more bytes.

## Counting

| the primary | the viewer | key |
|---|---|---|
| stalls, and recovers before the helper has proved better | sends the helper back to waiting | no |
| is back after the helper has covered for 200 ms, or led by 8 frames | asks to be handed over, just as in a drain | no |
| is silent, starved or uncounted for 1.5 s while the helper answers | leaves it | one, in the background |

The old viewer went back to a relay that had recovered, after a probation with its own timers. Moving by a handover removed all that, and it is why a
flapping relay loses its viewers at the first flap although no flap is long enough to allow a key.

## Dials

Nothing is dialed for 1.4 s while the spare does no better than the primary, since the fault is then most likely the viewer's own link or the encoder.
The price is paid when both relays die together: 1.7 s, against 0.8 s in 0.2.0. In `faults.json`, which kills 2 of 40 at once, that is about one in 40 of their
viewers. A second spare would cover it, for another connection each.

At most three WebTransport handshakes in five minutes are made while nothing is heard. WebSocket does the rest of the trying, and the viewer moves back
on the same seat once a padded answer has crossed the new connection. In Chromium, a failover after three outages of 5 s now takes 113 ms.

In `web/tests/spare.test.js` with `FAULTS=20`, at 100 ms and 2% loss, the worst gap through 20 pauses and cuts of a relay was 162 ms in Chromium and
170 ms in Firefox.

## What went wrong

| failure | cause | rule now |
|---|---|---|
| Far viewers of a relay with 75% loss on its uplink had gaps of 470 ms | Each stall ended before the spare's answer came, so its frames were thrown away | If the primary answered and had nothing, the spare is heard out, and it stays while it is ahead. The worst gap fell to 270 ms |
| Gaps of 1.4 s in a fleet with a fifth of its seats free | The spare had a few seats, and far more viewers waiting | A spare that could not seat twice its share of a lost relay's viewers says so beforehand |
| Check 4: counted again with no key | A viewer was a member at two relays, by a helper's key, by a seat whose goodbye was lost, or in mid-handover | Only the primary's key counts. A handover whose target is lost costs a key before the viewer's next promotion |
| Check 5 on a bloated uplink | A hello that had waited 2.5 s started a spare just as the fault ended | The hello carries the primary's clock |
| A viewer whose large datagrams vanished redialed WebTransport for ever | The relay's probes were large too, so the link looked silent, and each new one started with a clean record | Count the holes between the small packets that do arrive |
| Three outages of UDP left 5 or more handshakes unfinished in Chromium, and the third kept the viewer on WebSocket for 4.7 s after it ended | The return to WebTransport dialed again while its last handshake was still repeating itself. The test's bound had first been raised from 4 to 5, which hid this | One handshake at a time once UDP has stopped. That leaves 3, and WebTransport is open again 0.6 s after each outage. A join still races a slow one, which at 8% loss may only be unlucky |

## Misses

- The worst raw gap on `rough-day.json` was 253 to 264 ms on seeds 1 and 2, but 446 ms on seed 3, for one viewer on a weak radio whose relay had 60% loss on its
  uplink. That one was not traced.
- A viewer whose handover target is lost takes a key at its primary, since it cannot know whether the target had counted it. If it had not, check 5 says that the key
  was not owed. That happened in 2 or 3 of 600 search seeds.
- It is not less code: about 1,240 lines against 1,080, though they also hold the dial budget, the return to WebTransport and the probe, which the old code lacked.
  The states are explicit, but there are still about 15 durations.
- With an encoder that never returns, viewers still wait and are not refused. At 4 s that looks just like a pause of 9 s, in which a refusal would break
  `refusals: none`. The player says that the encoder is lost.
- A viewer that wins a far spare in the race of its join replaces it only when a nearer one is offered, and one whose spare shares a host with its primary keeps it.
