# Shared links and the slide flip

## A crowded radio

**Problem.** On `cases/crowded-radio.json` the picture was up to 19 s old. Each viewer's share is 3.3 Mbit/s and the spine needs 1.7, so all could have stayed live. A trace showed rates from 0.4 to
20 Mbit/s at one moment. The slow viewers fell behind on the spine while the quick ones were sent inner frames. The same spread made some slide flips take 870 ms on `shared-lecture.json`.

**Options**, on seeds 1 and 2:

| floor under the rate | crowded: age p99, s | lowest fps | shared lecture: worst gap, ms |
|---|---|---|---|
| none | 14.1, 15.1 | 3.0, 1.9 | 665, 599 |
| the spine's need, up to a speed that a burst has proven | 6.4, 4.1 | 4.3, 4.1 | 834, 454 |
| the same for spine frames only, and no inner frame holds one up | 5.3, 4.6 | 3.5, 3.2 | 734, 640 |
| for spine frames only, up to 3 times what the link carries | 1.4, 1.3 | 3.0, 2.8 | 457, 428 |
| **for the whole rate, up to 3 times what the link carries**, with short leaps | 1.4, 1.2 | 5.6, 5.8 | 401, 377 |
| for spine frames only, with no bound, and the network's queue counted as backlog | 1.0, 1.0 | 2.7, 2.9 | 442, 390 |

The need is the rate that brings the present spine frame in half a step. A proof of speed failed because a standing queue hides it, just when it is wanted. In a queue that overflows, a flow's share follows what it sends,
so a viewer must be allowed to push. The last row meets the target of 1.2 s, but it would take the stream down to the spine beside any TCP download, so we did not keep it. What is left over 1.2 s is the first 20 s, in which
30 keys of 720 kB cross the radio.

With the floor, we tried to delete the leaps and the lull. Without leaps `dips.json` had twice the freezes and broke check 5, and without the lull the lowest frame rate fell by one. Both stay.

## Where a flip's time goes

For the lecture's first flip, of 118 kB, in ms:

| part | time | |
|---|---|---|
| the capture before it | 33 | |
| encoding | 67 | 8 of them for the 16 kB of earlier change that a spine frame carries |
| to the relay | 14 to 21 | with 40 relays, the encoder's link is the limit |
| to a campus viewer | 34 to 65 | the upper figure on a relay with 120 viewers, whose egress is the limit |
| less the viewer's playout delay | about 45 | |

So a near viewer sees 110 to 135 ms, and one burst of loss takes it past the 183 ms at which WebRTC counts a freeze. On 100 Mbit/s shared by 30, the air alone is 300 ms.

- *Serving near viewers first* when a relay is backed up took 3 to 4 ms off their gap. Not kept.
- *Not waiting a round trip* after a flip comes with the versions: a viewer that is late is given the tree's frames, two of which need only the flip.
- *Forwarding pieces before the frame is whole* could save up to 20 ms. Not built: a relay would pass on what it has not verified.
- *Sending before the frame is coded* is not possible with libaom, so the synthetic codec must not offer it.

The flip's own time was therefore not removed. What changed is the playout.

## The playout point

The store of references (`reference_store.cpp`) is now apart from the pacing (`presenter.cpp`), which only reads it.

A hole in the frames' serial numbers used to count as a late frame. On a stream that a relay had thinned, that drove the delay to its limit, 336 ms in place of 130. The viewer now waits 40 ms for a missing frame, and samples only those that come.

| playout point | `lecture-fifth` 11: delay p50 / p99, freezes | `heavy-content` 11, 12: freezes | delay p50 |
|---|---|---|---|
| 95th percentile | 70 / 233, 0 | 97, 117 | 136, 134 |
| 90th | 55 / 218, 1 | 135, 163 | 117, 115 |
| 90th, without the frame in hand | 55 / 210, 3 | 207, 254 | 112, 111 |
| 90th, and room for the latest frame of the last minute | 58 / 235, 0 | 81, 77 | 135, 141 |

Flips are too rare for a percentile to see, so the last row remembers the latest frame, and moves the point back by up to 60 ms (now 50) until that frame would have been no freeze. It cannot foresee a viewer's first flip.
So we ran the whole lecture, on seeds 41 to 43:

| playout point | worst gap, ms | freezes | delay p50 | delay p99 |
|---|---|---|---|---|
| 0.2.0 | 213, 200, 183 | 1, 4, 1 | 65 | 313 to 319 |
| 90th, with that room | 239, 262, 220 | 7, 10, 9 | 58 to 59 | 225 to 228 |
| **the same, but the 95th for the first half minute** | 228, 214, 216 | 4, 3, 5 | 65 | 232 to 235 |
| 95th throughout, with that room | 228, 211, 187 | 2, 3, 1 | 72 to 73 | 238 to 242 |

No setting meets both targets, a median of 60 ms and 3 freezes. The chain and the time to make several versions cost about 7 ms at the median, and the row that we kept gives that back for about two
more freezes among 3,000 viewers. On `heavy-content.json` it has fewer freezes than 0.2.0 (59 to 96 against 108 to 124) and a slightly longer worst gap (286 to 345 ms against 269 to 344).
