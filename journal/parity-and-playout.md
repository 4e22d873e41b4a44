# Parity, resends and the playout point

This is the design of version 0.2.0. [Shared links and the slide flip](shared-links-and-flips.md) changed its playout point.

**Problem.** A resend is free until it is needed, and then costs a round trip at every level of the tree. Parity costs bytes always. A
later playout point hides both, and is delay.

**Parity**, at commit 9b211c6, by the method in `reference-structure.md`:

| parity | bytes | worst gap | over 250 ms | delay p50 / p99 | lowest fps |
|---|---|---|---|---|---|
| none (`FAIL=1000 FAILTOP=1`) | 1.62 | 713 | 3.5% | 66 / 566 | 22.6 |
| on resends only (`FAIL=1000`) | 1.63 | 489 | 2.8% | 66 / 564 | 23.0 |
| ten times the failure chance (`FAIL=0.02`) | 1.64 | 293 | 0.2% | 66 / 385 | 28.1 |
| **by link** | 1.68 | 204 | 0 | 65 / 303 | 29.1 |
| the same on every link (`FAIL=0.0005 FAILPOW=0`) | 1.92 | 230 | 0 | 55 / 298 | 29.3 |

"By link" allows a spine frame a 0.2% chance of needing a resend at 120 ms, an inner frame 1% and a leaf 5%, and scales that by the
cube of 120 ms over the round trip. So links under about 30 ms get none. Parity everywhere buys 10 ms of median delay for 14% more bytes.

**Resends.** The sender counts pieces, since any piece replaces any other. It has no retransmission timeout. Feedback says how long the
receiver has heard nothing, which shows a lost tail in half a round trip plus 5 ms. When feedback is overdue the sender keeps sending
useful pieces, faster on long links, so a frame is whole soon after an outage ends, before the sender can know that it has.

**The playout point.**

| percentile of lateness | delay p50 / p99 | freezes, as WebRTC counts | lowest fps | heavy content: over 250 ms |
|---|---|---|---|---|
| 50 | 35 / 219 | 58 | 22.5 | 32% |
| 80 | 42 / 268 | 23 | 25.3 | 18% |
| 90 | 51 / 285 | 6 | 28.6 | 2.6% |
| **95** | 65 / 303 | 2 | 29.1 | 0 |
| 99 | 102 / 354 | 2 | 29.2 | 0.6% |
| 95, without the frame in hand (`DRY=0`) | 65 / 297 | 4 | 29.1 | 13% |

The last row is the surprise. When the next frames are overdue, the viewer shows the last one that it has up to 130 ms after the one
before, in place of on time. That splits one gap in two and costs the median nothing. On 300 weak campus links over three seeds it took
freezes from 15 a run to 2. Holding two frames did no better, and added 14 ms at p99.

**Wrong guesses.**

- We thought that a later playout point would remove the worst gaps. At the 99th percentile they stayed (307, 250 and 442 ms on weak campus
  links), because the worst are runs of bursts that a viewer meets once an hour, and cannot learn from its last 8 s.
- A percentile of the frames that arrive is biased: a frame that is too late is never sent, so its lateness is never seen. Each hole in the
  frames' serial numbers counts as a sample just past the present point.
- Confirming every frame at once seemed necessary. Nothing waits on a leaf, so it is confirmed with the next frame. That took out half of the frames'
  feedback messages, for 2 ms of median delay.
- Heavy reordering (20% by 30 ms) read as 20% loss and collapsed the rate. A packet that turns out to be late now excuses the next missing one. [That was later lost, and made again](reordering.md).

**The tail, by kind of fault.** Each row is one fault repeated some hundreds of times on the worst covered links, as in `rate-controller.md`, over four
seeds. The figures are the worst gap and the mean of the ten worst, in ms.

| fault | before | after | what did it |
|---|---|---|---|
| a stall of up to 2.5 s | 734, 400 | 254, 198 | After a long stall the replay is hidden, but one picture just young enough was shown, and the next ones hidden again. And the first confirmation, if lost, waited 300 ms, because the viewer took its own sleep for the relay's silence. |
| the encoder paused | 406, 396 | 353, 281 | A far viewer sat out its whole playout delay with the new frame in hand. No frame in hand now waits over 130 ms after the last picture. |
| bloat on the way up | 398, 296 | 295, 215 | the same |
| an outage of up to 1.3 s | 340, 309 | 259, 244 | The first feedback after a pause is sent twice. At 8% loss, one return in twelve had waited for the next. |
| an outage of up to 4 s | 499, 454 | 378, 298 | that, and keys no longer paced above the link's rate |

On weak campus links with no fault, the worst gaps are runs of bursts in both directions. No single remedy showed above the noise (the mean of the 20 worst
in five runs of 300 viewers, from 204 ms): earlier probes 196, repeated feedback while a frame lacks pieces 201, more repeats of confirmations 217, a quicker verdict on a lost tail
208, double repairs for every frame that others need 208. All together gave 179 for 4% more bytes on those links. We kept earlier and closer probes, the repeated feedback,
and double repairs for the spine alone: 188, for 2%.

**Not built.** The encoder knows of a flip 60 ms before the frame is made, and could tell viewers to show the previous frame late, which would halve the measured gap on near links.
The student would see the old slide either way, so it improves only the figure.

**A late trim.** On real processes the median delay was 84 ms on a shared machine (78 on an idle one, we learned later) against a target of 80, since relays and the swarm serve viewers in turn. On a
steady link the 95th percentile is set by spine frames, which take a few milliseconds longer to make and send. Showing 12 ms earlier on every link
took the simulated median from 66 to 55 ms, and the share over 250 ms on heavy content from 1.0% to 4.5%. On links under 100 ms alone it gave 55 ms
and 3.9%. The freeze is the main figure, so we took only 8 ms, on those links.

Measured afterwards on an idle machine, alternating 716388a (without the trim) with 18df025, seeds 1 to 3: median delay 77, 76, 78 against 69, 69, 68;
worst gap 238, 206, 251 against 249, 264, 292; freezes among 3,000 viewers 42, 14, 9 against 74, 21, 14. We measured it again on the later
cores, alternating 2587b2c (with it, the loser) and ea9256e: median delay 69, 69, 69 against 76, 76, 75; worst gap 267, 233, 240 against 271, 214, 240; freezes
369, 31, 39 against 33, 4, 5. Nearly all of those freezes are campus viewers at a slide flip, whose gap lies just at WebRTC's threshold of 183 ms. Both meet the
target for delay, and the freeze is the main figure, so the trim is gone.

**Where it stops.** The worst gaps left on the lecture are far viewers in a replay, who have no frame in hand: a round trip at the gate plus a flip's time on a 16 Mbit/s link is 216 ms.
Parity for a failure chance five to seven times lower did not move the 20 worst of five runs (193 against 192 ms), for 2.6% more bytes on those links.
