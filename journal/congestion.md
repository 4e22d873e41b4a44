# Gray leaders and full links

All figures are from `sim`, seed 1 unless others are named. None of this has been run on real hosts. [A relay's own link](slow-relay-link.md) has its own entry.

## A leader that delivers too little

**Problem.** A leader stayed in place as long as its beacons came. With 60 ms more for each encode, viewers saw 13 frames a second beside an idle standby.

`cases/lossy-leader.json` itself was already cured by one version of each capture and the playout budget: 29.8 frames a second at 50% loss, with no takeover.
With 40 ms of delay on top of that loss, 5.4% of the time was uneven and the worst gap was 207 ms. The standby now takes over after 1.8 s, and those are 0.8% and 95 ms.

**Choice.** The leader counts the captures that it owes, and leaves out those that it skips for the bit rate cap. Each relay counts the frames that come within 180 ms.
Under 90% in three spans of 18 captures in a row, it votes for the standby. That one measure covers CPU, loss and a full link, and needs no timer.
A leader that takes 30 to 500 ms more for each frame is replaced within 3 s, with no key (`gray_leader_test.cpp`).

| tried | what happened |
|---|---|
| votes alone | 70 takeovers in 75 s. The elected standby saw that its rival still served everyone, and stepped down before any relay had heard of it. It now stays while it counts as elected |
| remembering the old leader by its best span | two equally slow encoders changed places twice, since that span began before the fault. The worst span is kept |
| forgetting it after a minute | a fault that both share moved the lead once a minute, which check 6 forbids. It is forgotten only after a good minute |
| adding starved relays to underfed ones | on a lossy link some relay is always starved for a moment. The greater of the two counts decides |

**Misses.** When every relay loses half of its packets and is 80 ms further away, starvation still moves the lead up to four times in 200 s, as it did before.
If the standby is as slow as the leader, one takeover is spent on finding that out.

## The encoder's link

**Problem.** On `cases/thin-encoder-link.json`, joins took up to 37 s. Each of 40 children had a floor of 12 Mbit/s, and 3 for a key, on a link of 170. Each answered loss with more pieces.

| option | 170 Mbit/s, seeds 1 and 2 | 120 Mbit/s | 50 Mbit/s |
|---|---|---|---|
| as it was (seed 1) | worst join 36.6 s; 4.9 GB between servers | worst join 31.7 s | not run |
| one budget for keys, given to a few children at a time | seed 1 holds; seed 2 has 27 freezes | gaps of 42 and 67 s | not run |
| **one pace for all that a parent sends, serving the lower ids first** | all checks hold; worst join 1.7 s; 2.5 GB | all hold | all hold |

Pacing only the keys was a wrong guess: once the queue has overflowed, resends of live frames keep it full. The last row holds even on a link that is about half of what 40 copies need.
No tree is built for that. Every relay already takes all frames from a spare, and choosing the spare among the lower ids makes the first relays feed the rest.

## A building's uplink

**Problem.** On `cases/shared-uplink.json`, 200 viewers begin each frame at once, at 20 Mbit/s each, into a queue of 5 ms. The controller sees no queue under 15 ms, and takes loss under 12% for the link's own.

| shared link, Mbit/s | before: bytes over a free link's | lowest fps | freezes | worst gap, ms | after: bytes | lowest fps | freezes | worst gap, ms |
|---|---|---|---|---|---|---|---|---|
| 520 | 26% | 27.8 | 55 | 291 | 4.8% | 29.7 | 61 | 224 |
| 450 | 16% | 20.9 | 92 | 392 | 8.9% | 27.2 | 160 | 426 |

`OverflowLimit` compares the loss at a queue with the loss at none. Most of the work was in keeping it away from links that only look alike.

| option, on the first 45 s of the case | there | elsewhere |
|---|---|---|
| always on, moved by each packet | 6.8% more bytes, 20 freezes | `heavy-content` went from 1 freeze to 93 |
| on only where loss at a queue is 3 or 4 times the rest | 9% to 12%, 66 to 112 freezes, since some viewers never saw the evidence and took the others' share | little harm |
| the same, quick to believe | 3.5%, 3 freezes | `heavy-content` 99 freezes; the lecture's lowest fps 22 |
| and only on links whose delay never passes 12 ms | 3.8%, 10 freezes; joins of 1.9 s | one gap of 539 ms in `outages` |
| **9 ms, and only after 140 answers** | about 9% while viewers join, and the table above over 90 s | no change in the lecture or `outages` |

The false alarms came during a join key, which brings 600 packets before any jitter has shown. Bursts of two packets made the same viewers lose every time, so a limited viewer gets one at a time.

### The flip

The freezes that remained all came at the slide flip. It is coded 59 ms after its capture, and its 102 kB take 336 ms to reach 200 viewers at 520 Mbit/s. So no sender can finish before 395 ms, and the last viewer had it after 507.
The presenter showed its last frame in hand at 283 ms, and a freeze is 183 ms. Yet the seven frames in hand could have covered over 600 ms, had it known how long the hole would be.

| the frames in hand are spread over | freezes, seeds 1 to 3 | `lecture-fifth`: uneven time |
|---|---|---|
| at most 95 ms, as it was | 53, 72, 164 | 0.13% |
| as long again as the hole has lasted | 9, 7, not run | 0.44% |
| twice that | 0, 0, not run | 0.72% |
| the time that the spine frame on its way still needs, by the share of its pieces that has come | 0, 0, 0 | 0.17% |
| the same, less the first 95 ms of the hole | 7, not run, 64 | 0.16% |
| **the same with nothing taken off, and not during a replay** | 0, 0, 0 | 0.14% |

A dead relay sends no pieces, so its viewers' frames do not outlast a short kill, which is why [spreading further](playout-budget.md#spreading-further-which-lost) had lost.
On the final code the case has no freeze, a worst gap of 95 to 106 ms, and 4.6% more bytes than a free link on seed 1. `shared-lecture` went from 7 freezes to none on seed 1.
The price is a little more uneven time: 0.10% to 0.12% became 0.11% to 0.13% in `lecture-fifth`, and 0.13% became 0.16% in `rough-day`.

**Misses.**

- At 450 Mbit/s there are still 159 freezes, 27.6 frames a second at worst, and 8% more bytes. The stream alone fills 83% of that link, and its spine frames come at once for everyone.
- The limit's constants centre on 2.6 Mbit/s, and were tuned on this case. At 1,000 Mbit/s a near setting cut the extra bytes from 23% to 3%, and the worst gap rose from 95 to 132 ms.
- Viewers on Wi-Fi behind such an uplink have too much jitter, and get no limit.
- One Reno download beside 30 viewers on 100 Mbit/s gets all of the 31 that they leave if the queue is 100 ms. With a queue of 5 or 20 ms it gets only 7 or 8.

## A building that comes back

**Problem.** On `cases/building-returns.json` each viewer was sent a replay, and beside it the key of 720 kB that makes it a member again. Together they are twice what the link carries in 5 s.

| option, each added to the code as it was | live of 200, 5 s after the return | what else it did |
|---|---|---|
| as it was | 54 | 779 freezes; 47 gaps over 500 ms; all live after 9 to 10 s |
| no parity after a cut | 99 | 88 gaps over 500 ms |
| no loss counted at a queue | 64 | 65 such gaps |
| **no key for membership until the viewer is nearly live** | 111 | 68 keys began too late for check 5 |
| that key begins at once, and trickles until then | 125 | 309 freezes; no such gap |
| that, twice the floor for a replay, and never a key for the picture | 161 | not kept, since a far viewer needs that key |

With the bold row and [later changes](playout-budget.md#a-building-that-returns), all were live after 7.8 to 8.9 s, and checks 4, 5 and 8 still failed about 170, 130 and 220 times.

### One key for both

We had taken the replay for the cheap remedy. But a viewer that has been away for 10 s has lost its seat, and needs a key anyway. Going on from that key costs nothing more, and saves the replay.

| for each viewer, at its share of about 310 kB/s | kB | seconds at least |
|---|---|---|
| a replay of 12 s, the spine that is made meanwhile, and the key | 660 + 55 each second + 720 | 5.2 until it is within 1 s of live, with no inner frame for anyone |
| a fresh key, and the spine from there | 720 + 55 each second | 3.1, with 0.5 to dial and to make the key |

So the old way could never meet 5 s. A relay now begins no replay of over 7 s for a viewer that has yet to earn its membership there, if a key can be had.

| option | all live after, s | checks that fail |
|---|---|---|
| the key alone, at the feeder only | 10.2 | 5, 6 and 8: a second relay had begun the replay |
| at every relay | 9.7 | 6: the last keys crawled, since only spine frames had a floor under their rate |
| and a floor that brings the key in 3 s | 6.7 to 7.1 | none in six seeds |
| **in 1.5 s** | 5.7 to 6.4 | none in eight seeds |
| in 1 s | 5.6 to 6.2 | 5 in one seed of six, by a gap of 578 ms: keys crowded out the replays that follow them |
| a higher floor for those replays too | 0.3 to 0.9 more | none |
| no leaves for viewers that lose over 13% at a queue | no gain | none |

The first version also took the slide show from viewers who can never keep up, such as those on a satellite, and turned a saved finding red. They are now left to their replay.
Another finding went red for a while, and green again with other changes to the timing. In it a far joiner is shown a key that is 9 s old while the encoder restarts. Check 8 then needs a second key, and check 5 forbids it. That conflict remains.

| other inputs, on seed 1 | before | after |
|---|---|---|
| an outage of 20 s: all live after | 11.4 s, and four checks fail | 5.7 s |
| an outage of 8 s | 3.6 s, 112 freezes, and check 4 fails | 3.4 s and 249 freezes |
| 20 viewers on links of their own, away for 12 s: first picture; all live | 0.5 s; 1.8 s | 0.9 s; 0.9 s |
| 200 join within a second behind that uplink: the last first picture; lowest fps | 8.8 s, and 69 are late; 28.2 | 3.8 s, and none is late; 25.7 |
| a region of 116 viewers, 160 ms away, is cut off for 8 s: all live after | 4.1 s, and check 5 fails | 3.0 s |

That last row stands in for a fault that was seen with 100,000 viewers, and was not run at that size.

**Miss.** All twelve checks hold, but only 113 to 142 of the 200 are live within 5 s. Equal shares would allow about 3.1 s. The rest goes three ways. The last viewers take about a second to connect through the full queue.
Those who are live early take the whole stream, 234 kB/s each. And the replay after a late key gains only one step in each round trip of that queue, which takes another 1.5 s. To close that, a relay would have to know who shares a link.

The senders also offer that link up to four times its rate in the first second, since each begins at 20 Mbit/s.
