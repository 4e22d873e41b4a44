# The random fault search

The runs up to commit 1e7ecc0, and the causes traced in them, are of version 0.2.0 and earlier. Those under "With spares and a standby" are of 0.3.0. Seeds now make other scenarios, and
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
- **Shrinking is greedy, and asked for.** It drops one event or cohort at a time while the same rule fails first. Dropping one changes the draws of
  the later ones, so the result is small but not the least. It takes ten to twenty runs, too many to pay for every failure while failures are common.

## What it found

Until [splits were drawn](#splits-lost-sites-and-restarts-behind-a-cut), no seed broke checks 1, 2, 9 or 10, or made a frame common that a member lacked. `journal/mutants.md` shows that the checker would see it. The failures were of timing and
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

## Left open in 0.2.0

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

## With spares and a standby

Each range was fresh when it was run. Its failures were then traced, so the next row is a fair test of the fixes.

| cores | seeds | failed | checks 1 to 4, 9, 10 | check 11 |
|---|---|---|---|---|
| bcc5d5e | 2,400, from 200,000 and 202,000 | 42 | 3 | 2 |
| after the first fixes | 1,500, from 204,000 | 17 | 2 | 3 |
| after the second | 1,000, from 206,000 | 7 | 2 | 0 |
| after the third | 1,500, from 208,000 | 15 | 2 | 0 |
| c2534bd | 2,500, from 220,000 | 27 | 5 | 0 |
| 68ced92 | 10,020, from 800,000 | 112 | 5 | 1 |

The rate fell from 1.8% to about 1%, and then stayed there. Every failure in the fourth column was of check 4. Each cure below has a scenario in `tests/sim/found/`.

| how it showed | cause | rule now |
|---|---|---|
| A key that nobody was owed, in about 1 seed of 300, or a second with no member | A handover whose target failed always cost a key, although the viewer had never stopped counting at its primary | It stays a member, and needs the key only to become one again. A target that is cut off and has not counted it costs nothing |
| Check 4: counts again with no key | A relay promoted a viewer that it had vouched for, so the viewer began to count at both ends, and one end was lost | Nobody is promoted while leaving with a voucher. If one is promoted later, the voucher is recorded again |
| The same, on an uplink that lost 84% | Receipts and grants carried members through several changes of parent, while no report was heard for 2.7 s | Beacons echo the newest report. Carried members are dropped unless one is heard within 1.5 s |
| A second key | The viewer left in the middle of one, or before it had heard that it was verified | It waits for a relay that is well or only just cut off, and the relay finishes the key first |
| Far viewers replayed for seconds | They had found a relay over WebSocket, and moved to WebTransport only once they had caught up | They move at once, a helper's seat too |
| A far viewer froze for 750 ms after an upward outage | Half of its browser's window was in flight before anything was late | It slows its feedback sooner and further. 120 far viewers with no faults showed the same figures |
| Refusals with 280 seats for 75 viewers | Each relay that returned held a seat for every missing viewer, its own among them | It holds them all only while the fleet has fewer than twice as many free |
| Joins waited 2.4 s after the encoder blinked | In its first 35 s, a relay took each helper's seat for an audience that was coming back | It counts returns once |
| Check 11 | A viewer never dialed its restarted primary, which had the only seats. A redirect earned no claim. A lost goodbye kept a seat for 10 s | It dials a primary that others offer. A claim follows the viewer's connection. A seat on its way out is freed after 2 s |
| No refusal for 2.4 s | A refusal waited for every request under way, and a chase always has one | It waits only for those made before it was due |

Three verdicts were false, and the checker was changed. Check 11 asked for six viewers in four seats, since two had been displaced just before a relay was lost for
good (200905). Check 5 allowed no key for a relay that was killed while it was paused (208689). Check 4 asked for a member while the viewer was parted from the only
relay that could count it (209465).

### What remains

The target of no failure is missed, and so is that of none on check 4. The 10,020 seeds broke check 5 in 49, check 7 in 46, check 8 in 15, check 12 in 11, check 4 in 5,
check 6 in 3 and check 11 in one. None broke checks 1, 2, 3, 9 or 10.

All five of check 4 are of one form: a far viewer has been displaying for 5 s after a fault, is still about 1 s behind, and so is not yet a member (804000, 808888, 809293,
809944, 810003). Nobody was counted who should not have been. We read the timelines of two of them, and of 222252 below:

- In 809293 and 222252 the viewer's own site had no healthy relay, and it moved to one whose site is 95 to 119 ms from the core. Each spine step then took 310 to 390 ms at the
  gate, which is as long as the stream takes to make one, so it stayed 1.1 s behind. The relay's rate was not the limit, as we had first guessed. Nothing brings a
  viewer back from another region when its own recovers, and that is the cure to build next. 804000 has such a site too.
- In 808888 the spine frames came 230 to 530 ms apart although each was sent once, as over TCP at 8% loss. The viewer fell 1.1 s behind and was demoted.

The 2,500 seeds before those broke check 5 in 13, check 7 in 11, check 4 in 5, check 8 in 2, and checks 6
and 12 in one each. Only those of check 4 were all read:

| seed | cause |
|---|---|
| 220015, 221732 | A member that owed a key moved by choice, and was no member for a second. This came from the first cure above. It now stays, and both seeds pass |
| 222252 | **The worst.** Two viewers leave a relay with 91% loss, and their next one sends them a spine frame every 350 ms for 15 s. They never catch up, for the reason above |
| 222069 | A far viewer takes 4.6 s to catch up, and is promoted 79 ms late |
| 221509 | The verdict looks false. A relay changes parent 318 ms into a long partition of the encoder, and the checker takes its members to have been dropped when that began. The checker was left as it is |

The counts below are rough, and are of the 7,600 earlier seeds, up to about 211,200. A seed may pass by now, since any change of timing moves it.

| check | seen | seeds | cause, and what was tried |
|---|---|---|---|
| 7 | 9 | 200694, 205207, 208052, 208967, 210783 | The encoder fails just before or after a key, often the first. The fence keeps the next key 2.3 s away, and J has no room for that. A paused or cut-off leader does not start J again |
| 5, 8, 12 | 5 | 200270, 205173, 210252, 210883 | A joiner at a takeover would wait too long for a new key, so it is sent one that is 7 to 10 s old. A far one then needs a second |
| 5, 12 | 5 | 200101, 200143, 202291, 202543 | A leader that hears nobody, or a relay that is not heard for just over 1.5 s, loses its feed for 500 to 700 ms before the next one starts |
| 4, 5, 8 | 6 | 208243, 200741, 206047, 208900 | A far viewer catches up slowly, most often over TCP while Chromium delays its handshakes. In 208243 it fell 1.35 s behind and was no member for 1.3 s. Moving to WebTransport sooner cured about half |
| 5 | 5 | 204292, 208793, 210248, 210467 | A key that is needed for safety, and not allowed. The viewer cannot know whether the relay that it lost had counted it yet, so it assumes so. Letting it vouch for itself would risk check 4, and was not built |
| 5 | 4 | 200197, 200256, 209183, 210850 | A gap of 510 to 650 ms just after a bloated link has drained, or when a second fault follows the first |
| 5 | 1 in the last range | 220468 | An upward outage still seems to shut a far viewer's congestion window now and then |
| 11 | 1 | 206618 | Every relay of a full fleet is down at once, and a far viewer is the last one back. Not traced further |
| 7 | 1 | 206210 | A needless refusal while relays pause again and again. The likely cause is that the remembered audience counts a viewer with two seats twice |
| 7 | 1 | 208491 | A viewer that was refused is seated at a relay that stalls, and then chases offers for 3 s, as if it were still watching |
| 7 | 1 | 209081 | A joiner has its key just as the encoder pauses. The player shows no old picture while the source is lost |
| 5 | 1 | 200588 | Two relays that counted a viewer are lost within 120 ms of each other's blocks, and the checker allows one key for both. Allowing one for each would also give two for one fault of the encoder, so it was left |

A relay that starts with no encoder answers newcomers that it is unavailable, for up to 35 s, since seats may be owed. They see "joining" and not "not started", and
dial another relay every 0.8 s. With the encoder 15 s late, all were seated within 0.7 s of its taking the lead.

## Splits, lost sites and restarts behind a cut

A review of 0.3.0 found three ways to freeze viewers for good, which 10,020 seeds had missed. Each is now a file in `scenarios/cases/`. The generator could not
make them. Only relay 0 could be lost for good, no partition put an encoder on each side, and a run could end 6 s after its last fault.

### Choices

- **A split is drawn whole.** A partition in the format has one `who` and one `peer`, so a split with an encoder on each side takes four events with the same times.
  Independent events would almost never line up like that. So a split seed first puts each relay with the leader, with the standby or with both, and then writes the partitions.
- **Restarts are tied to a split.** They come early in it, at any time in it, or as it heals, and take an encoder, its side's relays or both. The generator knows
  nothing of terms or epochs. It only makes servers forget at the times when nobody else can remind them.
- **Every run lasts 14 s past its last fault.** Check 6 allows 10 s, and then asks for a picture every 2 s.
- **A joiner may come 30 s late.** We first let one join within 2 s of the last fault, and guessed that it would show a fleet that can make no key. In about 350 split
  seeds it never did, because relays keep 30 s of frames and replayed to it from the old key. Making every run that long would double the cost, so the wait is
  drawn mostly where something is lost for good. Some runs have no late joiner, since its key could cure those who are stuck.
- **Machines take seeds in turn.** With `--shards`, each is given the same range and its own index. Their logs add up with `grep`, so there is no format to merge.

### What it finds on the cores of 0.3.0

We built commit b9402d4 with the checker of d6d2f73 and the search and link model of d73960a, leaving out the draws of `sound` and `playout_ms`, which those
cores lack. `holdfast search --seeds 1500`, with no other choice of seeds, failed 113. In 23 of them a viewer was stuck.

For the first stuck viewer of each, a script read from the records which epoch and term each leader began, which ones that viewer displayed, and when keys were made.

| fault | what the records show | seeds | rate |
|---|---|---|---|
| a lost term (`lost-term.json`) | its last picture is of a higher term than the one in which the leader goes on, in the same epoch | 450, 809, 814, 898, 952, 1083, 1321, 1322, 1393 | 1 in 170 |
| an old epoch returns (`old-epoch-returns.json`) | it displayed one epoch and then another, and the leader goes on in the first | 354, 614, 853, 916, 1274, 1302 | 1 in 250 |
| no key can be made (`first-site-is-lost.json`) | a site and an encoder are lost for good, and no key follows | 39, 899, 1249 | 1 in 500 |
| none of these | it shows nothing more, although none of the above holds | 129, 138, 858 | 1 in 500 |
| stuck for over 10 s, but not for good | not traced | 517, 1473 | 1 in 750 |

One of each of the first three, in full:

- **Seed 952.** The standby takes the lead in term 1 at 10.0 s, behind a one-way split. At 14.1 s it restarts, with the one relay that it fed. The other encoder goes on in term 0.
  Viewer 0 displayed term 1 until 14.2 s, and nothing from then to the end at 31 s.
- **Seed 853.** A lone encoder restarts twice behind cuts, and begins a new epoch each time. Viewer 2 displays the newest. After a third restart the encoder goes on with the first epoch, at 19.6 s.
  The viewer displays nothing after 17.3 s, while eight join keys are made in the last 20 s.
- **Seed 39.** One of two sites is lost at 16.6 s, with the leading encoder. The other encoder leads and makes frames to the end at 65 s, but the last key was made at 14.7 s.
  The viewer that joins late displays one picture, at 54.1 s, and is never refused.

It also found faults that the review had not. Seed 1274 breaks check 2: after an old epoch returns, a viewer displays an earlier run's frames after a later run's.
In seed 129 the viewer's relay is lost with its site, and it reaches no other although 46 are well. In 138 and 858 a split never heals. Our guess for all three is that
the few relays that the viewer knows are on the wrong side. Seeds 820, 1149 and 1259 are the paused leader's late key, as in `late-key.json`.

### Cost

Those 1,500 seeds took 2,133 s of CPU, or 1.4 s each, on a machine that was busy with twice as many jobs as cores. So 10,000 seeds take 4 core hours, and 100,000 take 40.

### The link model

It had two kindnesses that the scenario format does not allow. A fault was judged only as a packet entered a viewer's link, so all that was in its queue, its jitter or its
bloat still came through. And a break that holds packets held any number.

A link cannot be told of a fault in advance, since the targets are picked as it fires. So each driver asks the link again as a packet comes out. In `sim` an upward packet
is handed to the relay's thread at once, and cannot be called back. A viewer therefore keeps only those packets that would leave its link after the next fault may begin,
and a run with no events keeps none.

| scenario, seed 1 | net gap in ms, p99.9 and longest, before | after | violations |
|---|---|---|---|
| `lecture-small.json` | 110, 173 | 110, 177 | none |
| `dips.json` | 150, 395 | 150, 395 | none |
| `outages.json` | 140, 304 | 139, 508 | none before, and now that one gap, which was not traced |

Two small ones remain. A packet in a server's own queue, which is 50 ms at most, escapes a partition of what that server sends if it begins meanwhile. And a packet that is
already queued when a `rate` begins leaves at the old rate.

## The searches before 0.4.0

The aim was 10,000 fresh seeds with nobody stuck and no failure of checks 1, 2, 3, 9 or 10. We ran about 5,000, and the aim was missed.

| commit | seeds | fail any check | stuck | checks 1, 2, 3, 9, 10, and who may be counted |
|---|---|---|---|---|
| 7b99c71 | about 2,700, from 6,000,000 | 329 | 4 | `membership.no_key` in 6001832 |
| de174d2 | about 2,250, from 7,000,000 | 257 | 3 | `checksums.chain` in 7000455, and `key_frames.spacing` in 7002153 |

Most failures are gaps and late joins around a split, or just after a short kill. The search runs no real codec, so it says nothing about pixels.

- **Two stuck viewers knew only relays of a lost site.** A relay's `/join` already named one in another site, and the model of the world now does too. Both seeds then hold.
- **6000903** is a lasting split of 73 relays, in which a viewer needs 11 s to find one on the leader's side. We did not trace the other four stuck seeds: 6000156, 7000390, 7000675 and 7001140.
- **6001832.** Three viewers moved their count away from a relay, and verified a key for it. That relay was killed about 70 ms later, before it had reported that they were gone, so the checker wants a second key.
- **7000455.** A standby led for 39 ms, and has no record of verifying frame 287, although it verified the next one. It had decoded the frame while it led, and [did not record it](bugs/k04-unrecorded-reference.md). No viewer's chain broke.
- **7002153** is the window that [the fence cannot close](leadership.md#the-fence): the leader was paused 10 ms before the first relay had its key. The keys were made 2.49 s apart, but the promise counts from the pause's end.

## The searches of 0.5.0

These are the cores of ec20441, on seeds that nobody had looked at. The checker is [stricter](checker-to-the-letter.md) than that of the table above. Each cell counts seeds.

| seeds | fail any check | checks 1, 2, 3, 10 | check 9 | `no_key` | `left_out` | check 5 | stuck | check 7 | check 11 |
|---|---|---|---|---|---|---|---|---|---|
| 10,000, from 70,000,000 | 967 | 0 | 1 | 0 | 79 | 665 | 3 | 235 | 21 |
| 5,000 of `--wide`, from 71,000,000 | 729 | 0 | 0 | 1 | 52 | 446 | 15 | 260 | 33 |

The aims were no failure in the columns up to `no_key`, at most 400 failures of the 10,000, and nobody stuck. All three were missed.
Seed 70007276 counts a key from the end of its encoder's pause (`key-at-the-end-of-a-pause`). Seed 71004071 is [a new kind](bugs/search-71004071-counted-for-a-moment.md).
The other failures were not traced. Of those under check 7, 5 and 62 are refusals that the scenario forbids, and 3 and 22 are evictions.

At full size in `sim`, `lecture`, `rough-day`, `rough-tree` and `full-house` hold all twelve checks on seeds 1 to 3. These runs do not, each by one or two viewers of 3,000.

| scenario | seed | what fails |
|---|---|---|
| `faults` | 2 | one viewer is left out for 1.2 s, and one key is not needed |
| `quarrybend` | 3 | one viewer is left out for 2.9 s |
| `small-fleet` | 1, 2 | one viewer is left out, for 2.9 and 0.1 s |
| `small-fleet` | 3 | one gap of 525 ms, which a11951b did not have |

## The searches of 0.8.0

These are 6ba4ca33 and 88df3d68 on the same fresh seeds, each with its own checker. No seed broke a rule of safety, other than by a viewer who was left out.

| search | first seed | seeds | 0.8.0 fails | 0.7.0 fails | only 0.8.0; only 0.7.0 |
|---|---|---|---|---|---|
| plain | 9500000 | 1,000 | 64 | 65 | 3; 4 |
| `--wide` | 9510000 | 400 | 37 | 41 | 2; 6 |
| `--lectures` | 9520000 | 400 | 48 | 49 | 2; 3 |
| `--crowd` | 9530000 | 100 | 4 | | |

So the two are alike. Most failures are long gaps, late joins and needless keys. Both leave viewers stuck on seeds 9510093 and 9520268. None was traced.
An earlier pass of 09a00691, from 9400000, failed 62, 28, 47 and 2. One of those [counted a viewer with no key](bugs/v08-starved-hosts.md#a-release-that-went-to-the-wrong-viewer), which is cured.
