# Gray leaders and full links

All figures are from `sim`, seed 1 unless others are named. None of this has been run on real hosts.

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

**Misses.**

- The freezes remain, and all come at the slide flip. Its 102 kB take 336 ms to reach 200 viewers at 520 Mbit/s, and the presenter hides about 400. Equal shares shorten the worst gap, but bring more viewers just past
  the 183 ms that count as a freeze. At 450 Mbit/s the worst gap was 543 ms on seed 2, which check 5 does not allow.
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

The code has the bold row, which far viewers needed too. With it 109 are live after 5 s and all after 9 s, where the same code without it had 44 and 10.5 s.
The trickle is as quick, and is the thing to try if those late keys matter.

**Miss.** The target of 5 s is not met, and checks 4 and 8 still fail for over half of the viewers. The spine alone needs 60% of the link for those 5 s, and the keys 40%. Viewers who are live already
take the whole stream meanwhile. To meet it, a relay would have to know who shares a link, and keep them all on the spine until the last is live.
