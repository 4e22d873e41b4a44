# The random fault search

The runs up to commit 1e7ecc0, and the causes traced in them, are of version 0.2.0 and earlier. Seeds now make other scenarios, and
[a spare relay](spare-relay.md) and [one capacity](one-capacity.md) replaced the failover and the admission that those causes name.

Written scenarios hold the faults that someone thought of. The search is for the others. `docs/scenarios.md` says how to run it.

## Choices

- **A seed makes an ordinary scenario file.** The other way is to inject faults through hooks in the simulator, which could aim at any internal state. But a file
  can be edited, cut down, kept as a test and run by `trial`, and it goes through the real parser.
- **Aiming by running twice.** The format can wait for a key frame and for nothing else. To hit an anchor, a promotion or the end of a lease, the seed runs once,
  picks such a moment from its records, adds an event 2 µs to 100 ms later and runs again. Each event has its own random stream, so the second run is the first until
  then. This costs 40% more runs, and nothing in the cores or the format.
- **A process for each seed.** A broken invariant aborts. In a thread it would end the search and not say which seed it was.
- **Small fleets, and event lengths near the limits.** A quarter of all events last 1.2 to 1.9 s, around the 1.3 s and 1.5 s of the promises, and half start
  within 2 s of the one before. Every event starts 12 s or more before the end, or a little less if it is aimed or waits for a key, so that the fleet is seen to heal.
- **Masked seeds are drawn by their own plan.** Marking a random seed as masked whenever its faults happen to have spares would give almost none,
  since half of all events overlap. The plan keeps the 5 s of rest that `rough-day.json` gives, and lets only a relay and an encoder fail together.
- **Shrinking is greedy, and asked for.** It drops one event or cohort at a time while the same check fails first. Dropping one changes the draws of
  the later ones, so the result is small but not the least. It takes ten to twenty runs, too many to pay for every failure while failures are common.

## What it found

No seed has broken checks 1, 2, 9 or 10, or made a frame common that a member lacked. `journal/mutants.md` shows that the checker would see it. The failures were of timing and
liveness, and few of them show in the six standard scenarios.

| found in the cores | how it showed |
|---|---|
| A viewer judged its relay by the downlink alone | with only the way up cut, notices kept coming, and it froze for 10 s until the relay gave its seat up |
| Unanswered feedback shut the browser's congestion window | up to 1.1 s of extra freeze after an outage, with real ngtcp2 too |
| One uncovered viewer 600 ms away doubled the spine's period | every covered viewer that replayed then saw pictures 800 ms apart |
| The rate did not climb again on a quiet screen | a slide took 530 ms on a 30 Mbit/s link, 6 s after a dip had ended |
| A relay on a very lossy uplink kept its beacons and lost its frames | it never said that it was cut off, so its viewers stayed |
| Members were promoted before the first declaration after a long pause of the encoder | the common frame was 6.4 s old, for 120 ms |
| The only free seats were on a relay that viewers could not reach | redirects without end, and no refusal |
| A replayed notice from an epoch that never had a key moved the playout's clock | 1.3 s frozen, with every frame in hand |
| A viewer that woke from a stall took its healthy stand-in for silent | it left the only relay that worked |
| Tidying the tree moved relays that had members | their viewers were no members for 43 to 81 ms |

| false alarm in the checker | cause |
|---|---|
| "counts again without a key" after a clean handover | the parent ends the session 1 ms before the child records the handover |
| "evicted" | the seat of a reloaded page's earlier life, given up 10 s later |
| "1 of 3 frames late" | a viewer that left while it was catching up |
| "no member for 3 ms" | a relay's log stops a moment before its fault begins |
| a long gap, or a late return | the wait of a viewer that held refusals meanwhile |

Twenty-six of the scenarios are kept as tests, in `tests/sim/found/`. The generator once kept `bloat` to 2,000 ms, on the guess that no system could hide
more, since it holds packets after its event has ended. The guess was wrong: with up to 3,000 ms, one of the first 300 seeds fails, and the same one fails with the cap.

## Runs

| cores | generator | seeds | failed |
|---|---|---|---|
| the first version | 1 to 6 events | 1,000 | 51 |
| after the first round of fixes | the same | 1,500 | 7 |
| after the second | up to 20 events, full fleets, early joins, a remote encoder | 1,200 | 16 |
| about the same, on ngtcp2 | the same | 200 | 2 |
| 8a0e0db | the same | 10,000 | 122 |
| b211e06 | the same | 10,000 | 50 |
| the same cores, judged by a checker that holds interrupted joins to J | the same | 5,000, from 20,000 | 63 |
| after the second round of `sessions-and-failover.md`, and changes to pacing | the same | the same 5,000 | 10 |
| e985b88 | the same | 5,000, from 25,000 | 23 |
| before the third round | the same | 5,000, from 40,000 | 22 |
| after it | the same | the same 5,000, which it was traced on | 12 |
| before it | the same | 4,000, from 60,000 | 17 |
| after it | the same | the same 4,000, not looked at before | 16 |
| with one more fix, from those 16 | the same | the same 4,000 | 14 |
| 1e7ecc0 | the same | 10,000, from 200,000, not looked at before | 42 |

From 17 to 16 is the fair comparison. What is left is a long tail of rare causes, so fixes for one range of seeds do little for the next.

## Still open

In the last 10,000 seeds none broke checks 1, 2, 3, 9 or 10. Two broke check 4 by leaving a healthy viewer out for 891 and 78 ms (208240, 209591), and were not traced.
The causes below were traced in earlier ranges.

| check | seeds | cause |
|---|---|---|
| 5 | 40929, 40992, 42328, 44178, 44927, and likely 25057, 27122, 28110, 29346 | **Checks 4 and 5 conflict.** Faults of under 1.3 s each overlap or follow at once, and part a relay from the encoder for over 1.5 s. Check 4 then demands a key before its viewers count again, and that they do count. Check 5 allows none, since no single fault was long and it sees no long block in the viewer's gap |
| 5 | 44523, 25166, 26269 | The same conflict, for a joiner whose relay's session ended between its key and its first picture |
| 5 | 41806 | Overlapping short faults part a relay from its viewers alone, and they move. Its session lives, so check 4 needs no key, but the next relay cannot know that. Asking the root was not built |
| 5 | 26782 | A hello waits out a relay's pause, and is answered with a key after its viewer has gone elsewhere |
| 7 | 40943 | Every relay is paused from the joiner's first redirect until 0.3 s before J, and a key takes that long to make. A relay that has not seated it does not count as a block |
| 6, 7 | 23603, 28598 | Its relay restarts at once, or again and again, and the others are full or out of reach. A viewer waits 1.5 s (a joiner 600 ms) before it asks that relay again, in case the seat lives |
| 6 | 22868 | The only free seats are out of reach, and one who was watching chases them for 3 s before it is refused |
| 7 | 25809, 26705 | A joiner stalls during its wait for a key, and needs a newer one when it wakes |
| 5 | 40425, 42886, 44092 | A `bloat` of over 2 s drains faster than packets can, in order, so the link still holds them after the event. The generator once had a cap for that. We took it off since 600 seeds showed no difference, and these are what 5,000 show |
| 8 | 43212 | A low frame rate soon after other faults. Not traced |

Three seeds (2810, 41536, 42189) broke check 3 for 15 to 350 ms, when a long block of the encoder ended with members still counted and the common frame already 4 s old. Keeping the newest
candidates in place of the older ones did not help. Relays now drop their members when it is 3.7 s old, which needs no key and cured all three.

Of the 14 seeds from 60,000, seven are a key that check 5 does not allow, three a late picture or refusal, three a gap of 570 to 810 ms and one a frame rate.

The checker takes the relay of the last picture as the one that carries the stream. A viewer shows what it has in hand for about 100 ms after it has left a relay, and a fault on
its new one in that time is no block. This is the likely cause of one 44 ms hole in membership, in a rolling restart of `moving-in-a-storm.json` on real processes: it began
at the kill of another relay, 400 ms after the viewer's own had begun to drain. A second run did not repeat it.

A viewer also learns only of relays that have room, so if all that it knows die at once it hears nothing until its page fetches new contacts.
