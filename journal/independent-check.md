# A second checker

**Problem.** The project's checker grew up beside the system that it judges, and is changed whenever it raises a false alarm. `tools/outside_check/` is a second
reading of the promises, written without reading the first checker's code. Its only input is `holdfast dump`. Each release has had a new one.

```sh
cd tools/outside_check
../../build/holdfast trial scenarios/clean-splits.json --records /tmp/splits
./judge.py /tmp/splits                  # exits 1 if a promise is broken
../../build/holdfast sim scenarios/specimen.json --records /tmp/specimen
./corrupt.py /tmp/specimen              # shows that it can fail
sudo ./pixels.sh                        # real AV1 in Chromium and Firefox
# As root on every host, with the same OUTSIDE_CHECK_SECRET. It plays the scenarios, gathers the records and judges them.
./round.py clean-splits lost-site --me $(hostname) --encoders e1,e2 --relays r1,r2,r3,r4,r5 --viewers v1,v2 \
  --start-at $start --records /dev/shm/run --results results
```

## Both checkers on one machine, in the round of fixes

[The last check of 0.5.0](last-independent-check.md) repeats this on the final cores.
The twelve scenarios ran once in `sim` with the cores of 0d73cb9, and once by `round.py` in six network namespaces at e2da086, on four cores of a busy machine. Checks 1 to 3, 9 and 10 held in every run.
The table has the checks that fail by `holdfast check`, and then by `judge.py`.

| scenario | `sim` | namespaces | what fails |
|---|---|---|---|
| `clean-splits`, `one-way-splits` | 4, 5; 4, 5 | 4, 5; 4, 5 | the heal of a split |
| `empty-voters` | 5; 5 | 5, 7; 4, 5, 8 | three relays restart within 300 ms |
| `restless-class` | 4, 5; 4, 5 | not played | a key after pictures are back |
| `dark-site` | none | 4; 4 | viewers that are fed well are members nowhere |
| `lost-site` | none | 4; 4 | a viewer that moved waits 5.1 s for its key, after a voter's restart |
| `lone-encoder` | none | 7; 7 | two joins are 26 and 108 ms late |
| `tall-tree` | none | void | its relays overloaded the four cores |
| the other four | none | none | |

`round.py` cannot play `restless-class` any more: some of its viewers have no UDP, and the swarm now refuses to send their ticket to a relay with no certificate. In `trial` it fails check 5 by both.
A first run of `empty-voters` found [a fault of the swarm](bugs/swarm-without-websocket.md). Where the checkers disagreed:

| case | who is right by the promises |
|---|---|
| `lost-site` passed check 4 here, and failed it there. | `judge.py`. [This checker is mended](bugs/k40-kind-checker.md), and the table has its new verdict. |
| 27 viewers of `empty-voters` are sent an old key after a kill, and then a new one. `judge.py` allows any number until one is confirmed. | This one: check 5 allows one. |
| Three keys go to viewers of `one-way-splits` and `restless-class` whose relay had demoted them for trailing. `judge.py` passes them. | This one: check 4 demands no key of them. |
| `judge.py` lets a block excuse an eviction for 1 s after its end. | This one: no block touches that gap. |
| In `shaky-podium` a relay is killed while it sends a joiner's key, and the joiner has a second seat that sends nothing. `judge.py` calls three joins late. | This one: the first relay carries the stream. |
| `judge.py` joins faults for check 11 without the 5 s, and so judges some that this one skips as one fault of over 30 s. | The text allows both. |

Two small differences in `empty-voters`, under checks 4 and 8, were not traced. `judge.py` is left as its author wrote it.

## Release 0.4.0, after its last fixes

The third round ran at 26ec04c, with [the method](#method), scenarios, seeds and limits of the first two. Each scenario ran once, and no start was repeated. **In 48 million events there was no wrong picture,
and no viewer was stuck. Eight of twelve scenarios miss a promise by `judge.py`, where seven did, and five by `holdfast check`, where six did.** Checks 1, 2, 3, 6 and 8 to 12 hold in all twelve, and so does the sound's order.
The tree now passes, though its busiest host again stood still for 199 ms. In the other eleven no host stood still for 40 ms, and no echo was lost.

A new reader, who wrote none of the product, compared `judge.py` with the promises and the manual, and added three rules. All three hold, and `corrupt.py` now shows 50 kinds of damage to be seen.

| rule | what it demands | cases |
|---|---|---|
| `join.explicit` | A refusal excuses a wait, so some relay must have refused or redirected that viewer in the 10 s before. A refusal for lack of a key is exempt. | 3,484 |
| `join.stranded` | A viewer that keeps its seat records a refusal only after 5 s with no live picture. | 1 |
| `join.unseated` | A viewer that is watching and unblocked has another seat before it loses one, as when a relay sheds it. | 3,520 |

A cell gives the second round, and then the third.

| scenario | checks that fail, by `judge.py` | by `holdfast check` | worst raw gap, ms | viewers over 250 ms | holes a minute | longest hole, ms |
|---|---|---|---|---|---|---|
| `clean-splits` | 5 → 4, 5 | 5 → 4, 5 | 2,330 → 2,395 | 6 → **18** | 0.73 → 0.63 | 140 → **1,520** |
| `one-way-splits` | 4, 5 → 4, 5 | 4, 5 → 4, 5 | 462 → 498 | 4 → 4 | 0.14 → 0.11 | 99 → 139 |
| `partial-splits` | none | none | 147 → 98 | 0 → 0 | 0.11 → 0.09 | 100 → 120 |
| `lost-site` | 7 → 7 | 7 → 7 | 300 → 331 | 15 → 15 | 0.64 → 0.63 | 199 → 180 |
| `dark-site` | 4 → 4 | none | 234 → 236 | 0 → 0 | 0.78 → 0.83 | 180 → 180 |
| `drowsy-leader` | none | none | 98 → 99 | 0 → 0 | 0.02 → 0 | 59 → 0 |
| `empty-voters` | 4, 5 → 5 | 4, 5 → 5 | 1,988 → 2,254 | 102 → 103 | 0.43 → 0.41 | 290 → 259 |
| `tall-tree` | 4, 7 → **none** | 4, 7 → **none** | 432 → 151 | 6 → 0 | 0.05 → 0.04 | 120 → 39 |
| `rolling-drain` | none | none | 112 → 137 | 0 → 0 | 0.07 → 0.06 | 99 → 100 |
| `packed-hall` | none → **7** | none → **7** | 5,958 → 4,997 | 48 → 48 | 0.18 → 0.18 | 5,680 → 4,680 |
| `restless-class` | 5 → 5 | 5 → none | 318 → 270 | 1 → 1 | 0.06 → 0.08 | 200 → 80 |
| `lone-encoder` | none → 5 | none | 3,673 → 3,615 | 219 → 219 | no sound | |

The picture on the screen is 259 to 262 ms old at the median. Chromium painted 5,505 pictures of real AV1 and Firefox 4,558, and none was wrong. Their longest gaps were 122 and 110 ms, on a machine with a load of up to 41 on 32 cores.

Misses 1 to 6 are [those of the earlier rounds](#what-it-found). The rest are new.

| # | at 26ec04c |
|---|---|
| 1 | Open. When `clean-splits` heals at 48 s, five viewers freeze for 2.1 to 2.4 s, and at 62 s two do for up to 0.9 s. `one-way-splits` has four needless keys, and those viewers are no members for 0.6 s. |
| 2 | Open. In `lost-site` one joiner waits 4.7 s, and another is refused. |
| 3 | Open. `empty-voters` has 91 gaps over 500 ms, as many as before. |
| 4 | Open in `dark-site`. One viewer of `clean-splits` is also no member for 1.4 s, at 33 s. |
| 5 | Open, twice again. |
| 6 | Not seen. |
| 7 | **A viewer is told that there is no room after it has its seat back** (`packed-hall`, viewer 375). Its relay restarts and seats it at 23.0 s. At 24.3 s it is still catching up, and records a refusal. It keeps the seat and its pictures go on, but both checkers call that an eviction. The 5 s of `Refusals::note_no_room` do not start again at a new seat. |
| 8 | **At the split of 58 s in `clean-splits`, at least 11 far viewers hear nothing for 0.5 to 1.5 s.** The two that were traced were redirected by the other site, and had a seat there only 1.3 and 1.9 s after the split. The split blocks them, so no check fails. One run cannot tell a regression from luck. |
| 9 | **Every relay logs a false `slow link`, with `mbps` 0, as it starts:** 202 times, and never with another figure. Before its first review, `LinkGauge::mbps` is asked about the very instant that stands for "never", and answers 0. |
| 10 | In `lone-encoder` a gap of 555 ms opens about 1 ms after a kill of 300 ms has ended, so no block touches it. That is within the clocks' error, and `holdfast check` passes it. |

**Not covered,** besides what the earlier rounds left out: no relay's link was slow, so none shed its viewers for that reason. The misses were not replayed in `sim`.

### The tests of the last two fixes

These verdicts come from reading 2538142 and 26ec04c. **No test became less strict.** They add three tests, one case of `OnceStuck` and one assertion, and remove nothing.

- The two bounds on bytes lie between the fault and its cure, on one seed. Behind a policer the bound is 2.15, so it does not demand the 1.90 from before the fault.
- Neither half of 26ec04c has a test. Nor has counting what a relay sends to its children, which the gauge takes to have arrived even if the link dropped it.
- The gauge now subtracts the queue on the way in, so it cannot see a link that is as full both ways.

### The fourth round

08e320a mends misses 7 and 9, and the round was repeated there, with each scenario run once. **In 48 million events there was again no wrong picture, and no viewer was stuck.
Nine of twelve scenarios miss a promise by `judge.py`, where eight did, and seven by `holdfast check`, where five did.** `packed-hall` now passes, and `rolling-drain` and `tall-tree` do not.
Only checks 4, 5 and 7 fail. One run cannot tell a regression from luck. The browsers were not run again.

| # | at 08e320a |
|---|---|
| 1 to 5 | Open. The worst freeze of `clean-splits` is 2.2 s, and `empty-voters` has 90 gaps over 500 ms. In `restless-class` a viewer that withdrew its frames freezes for 693 ms, where the worst gap was 270 ms. |
| 6 | `tall-tree` fails check 4 again, by `judge.py` alone: at least three viewers are left out at 27.5 s. Its busiest host was 99% busy, and one stood still for 252 ms at 14 s. |
| 7 | **Not seen, but its cause did not arise either:** no viewer was turned away while it caught up, 5 s after it first was. So the evidence is the new test, and reading: a final refusal now restarts the 5 s. A new seat alone does not, as a flapping relay requires. |
| 8 | **Not seen.** The longest hole of `clean-splits` is 180 ms, and it has 0.78 a minute. Nothing was changed for it, so it may come again. |
| 9 | **Gone.** None of 202 starts of a relay logged `slow link`. |
| 10 | Again, and now both checkers fail it: a gap of 628 ms opens 10 ms after the kill has ended. |
| 11 | **New: a joiner needs a second key, with no block** (`rolling-drain`, viewer 118). Two relays welcome it at 29.5 s. It confirms a key and keeps one of them, which sends another key at 31.4 s and only then promotes it. It does not freeze. Both checkers fail check 5, and the cause is not known. |

By reading, 08e320a makes no test less strict, and adds one for each fix. The viewer's test does not assert that a first refusal took place.

## Release 0.4.0 on separate hosts

The check first ran twice, at 3ee61a8 and then at efd09fd, with the same scenarios, seeds and limits. **Neither round gave a wrong picture or left a viewer stuck.
In both, the same seven of twelve scenarios miss a promise of timing, of needless keys, or that a healthy viewer is a member.** The second round is better in places and worse in others.

### Method

Each scenario had 18 hosts: one for each encoder, ten for the relays and six for the viewers. They were virtual machines with 2 vCPUs of AMD EPYC, joined by a tunnel at MTU 1500.
That is slower and less even than a real network, and such hosts can differ in speed by a factor of 2. Four of the relays' hosts were 12 ms from the encoders and 14 ms from the other six.
`round.py --viewers-times 3` ran each file of `scenarios/` with its first seed, with three times its viewers and twice its relays. So a relay had a host to itself, except in `tall-tree`,
whose 72 relays shared the ten. `lone-encoder` kept its seven. Four such fleets ran side by side, and the twelve scenarios took seven minutes with their judging.

Faults were SIGKILL, SIGSTOP, SIGTERM and nftables. The viewers' links and their own faults were the swarm's model, on top of the real network. No clock was stepped, a pause was not
aimed at a key, and a split that should hold its packets dropped them. The clocks agreed within 5 to 7 ms, which both checkers were allowed.

A probe on each host timed its own wake-ups and sent 40 echoes a second. In eleven scenarios no echo was lost or 100 ms late, and no host stood still for 40 ms. In `tall-tree` most hubs
shared one host, which was up to 95% busy and stood still for up to 186 ms, so neither of its runs can tell the fleet's faults from the host's.
Two starts were repeated before any viewer had joined: the first `tall-tree`, for a fault of `host.py`, and the second round, whose start time had passed. No finished run was repeated.

A reader who wrote none of the product read `judge.py` against the promises first, and changed four things:

- No scenario had a viewer that stalls or drops out, so the fourth promise had never had a case. `restless-class` has those, with reloads, lost decoders, thin links and TCP.
  `dark-site` cuts a site off from its viewers too, and brings it back with its old state.
- It now checks that a viewer really confirmed what a relay says that it heard, and counts a key that was sent even if no relay recorded accepting it.
- **It was too kind to late joins.** A relay that was dead for good counted as blocked anew by any later fault, which excused the wait of miss 2. `holdfast check` saw that miss, and this checker now does.
- `pixels.mjs` had no split, which is where two encoders make different pictures. It now has three.

`corrupt.py` damages a good run in 47 ways, and each is seen under its own rule.

### The promises

The cases are those of the second round, which recorded 48 million events.

| promised | where | cases | at efd09fd |
|---|---|---|---|
| No frame is sent before its reference is confirmed. | check 1 | 50,823,046 | holds |
| Every picture verifies, also across a change of encoder. | check 2 | 30,467,176 | holds |
| A common frame is held by all who count. | check 3 | 576,728 | holds |
| Stalled viewers and those of a lost relay stop counting, and the latter return through a key. A healthy viewer is a member. | check 4 | 1,914,857 | the first holds; the second has **misses 1, 3, 4 and 6** |
| A picture comes again within 500 ms, with no key. | check 5 | 6,037,700 | **misses 1, 3 and 5** |
| Viewers return after a long block, and nobody is stuck. | check 6 | 26,749 | holds |
| A joiner has a picture or a refusal within J, and nobody is evicted. | check 7 | 117,506 | nobody is evicted; **misses 2 and 6** |
| Pictures are near live and at full rate. | check 8 | 9,497,769 | holds |
| Keys are 2 s apart, even with two leaders. | check 9 | 592 | holds |
| Reports do not grow with the audience. | check 10 | 3,763,551 | holds |
| A fault takes nobody's seat. | check 11 | 8,125 | holds |
| Spares hide a server's fault, and a drain needs no key. | check 12, operations | 2,885,971 | holds; it failed in the first `tall-tree` |
| The sound is the encoder's, in order. | player | 19,516,420 | holds |
| Students watch 240 ms behind the capture. | README | | the picture on the screen is 258 to 261 ms old at the median |
| A split or a lost site causes up to 0.7 holes a minute. | README | | up to 0.78 here; where spares cover, one in 14 to 60 minutes |
| Browsers show the encoder's pixels. | presenting | 10,158 | holds |

### The runs

Each has 225 to 420 viewers. A cell gives the first round, and then the second.

| scenario | checks that fail, by `judge.py` | by `holdfast check` | worst raw gap, ms | viewers over 250 ms | holes a minute | longest hole, ms |
|---|---|---|---|---|---|---|
| `clean-splits` | 4, 5 → 5 | 5 → 5 | 1,238 → **2,330** | 9 → 6 | 0.27 → **0.73** | 160 → 140 |
| `one-way-splits` | 4, 5 → 4, 5 | 5 → 4, 5 | 614 → 462 | 8 → 4 | 0.17 → 0.14 | 140 → 99 |
| `partial-splits` | none | none | 101 → 147 | 0 → 0 | 0.12 → 0.11 | 100 → 100 |
| `lost-site` | 7 → 7 | 7 → 7 | 300 → 300 | 14 → 15 | 0.56 → 0.64 | 200 → 199 |
| `dark-site` | 4 → 4 | none | 418 → 234 | 2 → 0 | 0.79 → 0.78 | 220 → 180 |
| `drowsy-leader` | none | none | 123 → 98 | 0 → 0 | 0.02 → 0.02 | 81 → 59 |
| `empty-voters` | 5 → 4, 5 | 5 → 4, 5 | 1,953 → 1,988 | 103 → 102 | 0.47 → 0.43 | 1,560 → 290 |
| `tall-tree` | 4, 5, 12 → 4, 7 | 4, 5, 12 → 4, 7 | 541 → 432 | 14 → 6 | 0.05 → 0.05 | 99 → 120 |
| `rolling-drain` | none | none | 116 → 112 | 0 → 0 | 0.13 → 0.07 | 100 → 99 |
| `packed-hall`, with no seat free | none | none | 4,762 → 5,958 | 44 → 48 | 0.18 → 0.18 | 4,399 → 5,680 |
| `restless-class` | 5 → 5 | none → 5 | 457 → 318 | 1 → 1 | 0.09 → 0.06 | 627 → 200 |
| `lone-encoder`, down for 3 s | none | none | 3,482 → 3,673 | 219 → 219 | no sound | |

`holdfast check` became stricter between the rounds. Each figure is one run, so a difference may be the luck of when a key fell.

The browsers ran on one busy machine. `pixels.sh` streamed 720p slides over links of 60 ms and 5% loss, through three kills and three pauses of the leader, nine kills and three pauses
of relays, and three splits, one of them one-way. They painted 10,259 pictures and then 10,158, and none was wrong. Chromium's are compared with FFmpeg's dav1d, and Firefox's with its own
decode of what the encoders saved. The longest gaps were 683 and then 124 ms in Chromium, and 115 and then 275 ms in Firefox. Their sound was not judged.

### What it found

| # | miss | at 3ee61a8 | at efd09fd |
|---|---|---|---|
| 1 | When a split with two leaders heals, viewers of the losing side need a key though no block touches them (`clean-splits` at 48 s, `one-way-splits` at 36 s). | 11 gaps over 500 ms, and 26 keys | **Open, and the worst is longer.** 6 gaps, of up to 2.3 s, and 19 keys. The winner made a key at 47.98 s and took a new term at 48.13 s, so the key that these viewers needed came at 50.11 s. |
| 2 | A site and the leader are lost, and a voter restarts. A joiner whose home is dead has no picture or refusal for 6.2 s (`lost-site`, viewer 125 at 39.7 s). In the first round it reached a live relay only after 3.4 s, and then waited for a key. | open | **Open.** Another joiner is now refused, which this scenario does not allow. |
| 3 | Relays restart one after another, and then behind a split (`empty-voters`). | 88 gaps over 500 ms, and 2 keys. At 19 s, viewers whose relay died 2 s after two others had no seat for 1.6 s. | **Open** for the restart at 44 s, with 90 gaps and 79 keys in all. No gap at 19 s is among the worst now, and the sound goes on. One viewer is no member for 1.5 s. |
| 4 | A viewer that a healthy relay feeds is counted by one that it can no longer reach, and is a member nowhere for about 1.5 s (`dark-site` at 53 s). It does not freeze. `holdfast check` passes this, but no block touches its stream. | open | open |
| 5 | A viewer whose pictures have returned after a long stall or outage is then sent a key (`restless-class`). | twice | twice |
| 6 | In the tree, declarations leave out members. The hubs' overloaded host may be the cause, and `sim` at 3ee61a8 does not show it. | also 3 gaps of up to 541 ms | also 5 late joins, when that host lost echoes |

At 3ee61a8, `sim` showed misses 1 to 3 with nearly the same counts: 11 gaps, a join of 6,177 ms against 6,228, and 95 gaps. So separate hosts found no fault of their own,
except perhaps miss 6. The second round's misses were not replayed in `sim`, and only miss 1 was traced again.

Between the rounds, at db8e79d, 279 of 2,500 fresh seeds of the fault search failed some check, and `judge.py` judged those 279 too. None broke checks 1, 2, 3, 9 or 10. **Three had a stuck viewer,** by both
checkers: 26500199 until the run's end, behind two one-way splits of 68 relays, and 26500429 and 26502552 for just over 10 s. They were not run again at efd09fd.
`judge.py` raised two kinds of false alarm there. It ordered two epochs' runs by when the epochs began, which is mended. It also takes a relay whose reports are lost for 1.9 s as lost, even if its session
lives on (26502987), which is not.

**Not covered.** The full 3,000 viewers, clock steps, a host's loss of power, a leader paused just after a key, and 1440p in the browsers. Both checkers trust the nodes to record what they do.

## Release 0.4.0 on one machine, earlier

At 7b99c71, **no run gave a wrong answer, and three of nine scenarios miss the promise of recovery.** A fourth has one late join in another seed.
Nothing ran on separate hosts then, since none could be had. Network namespaces stood in for them.

The old checker knew nothing of sound, or of the stricter checks 6, 9 and 11, so it was replaced unread. The new one comes from the promises, `docs/records.md` and the manual.
The manual's `promises.md` describes the first checker's rules, so the two readings are not wholly apart. It judges 1.6 million events in 22 s on one core of a busy machine.
`corrupt.py` damages a good run in 46 ways, and each is seen under its own rule. At first one was not: a later block could excuse a wait that was already too long. That is mended.

### The promises

The cases are summed over the nine trials below.

| promised | where | rules | cases | result |
|---|---|---|---|---|
| No frame is sent before its reference is confirmed. | check 1 | `references.*` | 11,248,794 | holds |
| Every picture verifies, also across a change of encoder. | check 2 | `checksums.*` | 7,762,422 | holds |
| A common frame is held by all who count. | check 3 | `common.*` | 196,452 | holds |
| Stalled viewers and those of a lost relay stop counting, and the latter return through a key. | check 4 | `membership.trailing`, `.lost_relay`, `.key` | 242,455 | holds |
| A healthy viewer is a member. | check 4 | `membership.member`, `.counted` | 247,373 | **miss 2** |
| A picture comes again within 500 ms, with no key. | check 5 | `recovery.*` | 1,532,653 | **misses 1 to 3** |
| Viewers return after a long block, and nobody is stuck. | check 6 | `return.*` | 6,804 | holds |
| A joiner has a picture or a refusal within J, and nobody is evicted. | check 7 | `join.*` | 56,882 | holds here; **miss 4** in `sim` |
| Pictures are near live and at full rate. | check 8 | `no_hiding.*` | 2,238,766 | holds |
| Keys are 2 s apart, even with two leaders. | check 9 | `key_frames.*` | 319 | holds |
| Reports do not grow with the audience. | check 10 | `merging.*` | 1,974,339 | holds |
| A fault takes nobody's seat. | check 11 | `seats.kept` | 1,751 | holds |
| Spares hide a server's fault, and a drain needs no key. | check 12, operations | `masked.*` | 957,651 | holds |
| The sound is the encoder's, in order. Where spares cover, no hole is over 500 ms, which is this checker's own bound. | player | `sound.*` | 5,174,282 | holds |
| Students watch 240 ms behind the capture. | README | the age below | | the picture on the screen is 260 to 263 ms old at the median |
| Holes in the sound are as rare, one in two hours, while servers fail. | README, of the simulated lecture | the holes below | | not so here: one in 10 to 33 minutes where spares cover, and more in splits |
| Browsers show the encoder's pixels. | presenting | `pixels.mjs` | 7,761 | holds |

### The runs

Each scenario ran as a `trial` on loopback at 7b99c71 with its first seed. It has 100 to 140 viewers with sound, and about a third of them join among the faults. None was changed after its first run.
The machine had 32 vCPUs and was busy. A swarm was at most 27 ms late, or 68 ms in `empty-voters`. That may add short holes in the sound. It explains no miss, since `sim` shows each of them too.

| scenario | `judge.py` | `holdfast check` | worst raw gap, ms | viewers over 250 ms | age p99, ms | holes a minute | longest hole, ms |
|---|---|---|---|---|---|---|---|
| `clean-splits` | **fails 4 and 5** | **fails 5** | 579 | 3 | 485 | 0.15 | 120 |
| `one-way-splits` | **fails 5** | **fails 5** | 1,709 | 2 | 482 | 0.32 | 160 |
| `partial-splits` | holds | holds | 162 | 0 | 461 | 0.14 | 140 |
| `lost-site` | holds | holds | 213 | 0 | 511 | 0.71 | 180 |
| `drowsy-leader` | holds | holds | 153 | 0 | 509 | 0.05 | 56 |
| `empty-voters` | **fails 5** | **fails 5** | 2,178 | 86 | 1,322 | 2.97 | 1,900 |
| `tall-tree`, 72 relays | holds | holds | 108 | 0 | 505 | 0.03 | 20 |
| `rolling-drain` | holds | holds | 105 | 0 | 487 | 0.10 | 53 |
| `packed-hall` | holds | holds | 4,180, with no seat free | 37 | 2,009 | 0.48 | 4,160 |

`pixels.mjs` streamed 720p slides over links of 60 ms and 5% loss, through six takeovers, nine kills of relays and three pauses. Chromium painted 3,967 pictures and Firefox 3,794, some as late joiners, and none was wrong.
Chromium's are compared with FFmpeg's dav1d, and Firefox's with its own decode of the whole stream. The longest gaps were 101 and 484 ms.

The cores changed once more, in fa0fb71. After it the nine ran in `sim` with their first seeds: the same six hold, and the other three show misses 1 to 3.

Earlier, the nine ran as trials at d63fee2 and 3334c94, and in `sim` with one or two seeds each at 2f64c8c, 808e9d2 and 84ad04e. At de75b72 the first six ran by `host.py` in eight network namespaces, with
nftables and signals for faults, and gave the results of the trials. `host.py` has never run on separate hosts. Checks 1, 2, 3, 9 and 10 held in every run, by both checkers.

### What it found

| # | miss | replay | state at 7b99c71 |
|---|---|---|---|
| 1 | When a split with two leaders heals, 1 to 4 of 100 viewers on the losing side freeze for 0.5 to 1.7 s and need a key (check 5). | `clean-splits` 26010 at 62 s; `one-way-splits` 26020 at 36 s | open, and the manual says so |
| 2 | Others on that side play on, but are sent a key and are no members for up to a second (checks 4 and 5). `holdfast check` passes this, but no block touches them. | `clean-splits` 26010, viewer 81 at 48 s | open |
| 3 | Relays restart for 0.2 to 0.4 s one after another, or during a split. Viewers freeze for up to 2.2 s after the block has ended (check 5): 38 gaps by `judge.py`, 27 by `holdfast check`. One that we traced had lost its first relay 2 s before, and took no other seat for 1.7 s. | `empty-voters` 26060 at 23 and 44 s | open |
| 4 | A site and the leader are lost, and one of the three remaining voters restarts. No key can be made for 5.4 s, and a joiner has no picture or refusal until 60 ms past J (check 7). | `lost-site` 26042 in `sim`, viewer 74 | open |
| 5 | A relay handed a viewer over and was killed 16 ms later, and the next relay counted it with no key (check 4). | `lost-site` 26040 at 2f64c8c | not seen since 84ad04e |
| 6 | The start of a split, or the loss of a site, froze 4 to 16 of 100 viewers, the worst for 1.4 to 2.4 s. The checks allow that. | `clean-splits`, `lost-site` | cured by 84ad04e |
| 7 | Relays restarted during a split, viewers froze for up to 7.8 s, and 24 were refused among free seats. | `empty-voters` 26060 at d63fee2 | not seen since 84ad04e |

We did not trace the 11 gaps of miss 3 on which the checkers differ. This one takes the relay of the last picture as the carrier, and the first also a relay where the viewer has a seat, which is the likely cause.
It also allows no key once pictures have returned after a long block, where the first allows one.

**Not covered.** The codec's slots, and which viewer caused a key. Seats are summed every 100 ms. Both checkers trust the nodes to record what they do.

## Release 0.3.0

Commit b9402d4 has the checker, the `host.py` and the scenarios that this section names. Commit ee2a1f2 has those of 0.2.0, with 17 earlier misses.

### On separate hosts

`host.py` plays one host's part: it starts that host's servers or swarm, and makes the scenario's faults with SIGKILL, SIGSTOP and nftables. A filter drops
packets where they arrive, since a rule at the sender would tell it. The hosts agree on the leader or the hub from the servers' metrics, a second before each fault.

Each run had 3,000 viewers on 30 hosts, the two encoders on a host each, and 40 relay hosts. In the tree a relay host ran 4 or 6 relays. They were virtual machines with 4 vCPUs of AMD EPYC,
joined by a tunnel at MTU 1500. That is slower and less even than a real network, and such hosts can differ in speed by a factor of 2. The far site was 6 ms from the
near one and the encoders, or 42 ms in the tree. The viewers' hosts had no added delay to either site, so a viewer that crossed sites paid less than in `sim`.
The figures are `judge.py`'s, which rounds down. Those of `holdfast check` are within 2 ms of them.

| | `rough-day` | `rough-day` | `rough-tree` | `rough-tree` |
|---|---|---|---|---|
| commit, seed | f758d02, 1 | bcc5d5e, 2 | f758d02, 1 | bcc5d5e, 2 |
| checks that hold, by both checkers | all twelve | all twelve | all twelve | all twelve |
| worst raw gap, ms | 265 | 268 | 312 | 255 |
| viewers with a raw gap over 250 ms | 1 | 1 | 23 | 2 |
| picture age p50, p99, ms | 90, 265 | 90, 281 | 99, 286 | 97, 287 |
| failover p50, p99, max, ms | 116, 191, 208 | 111, 162, 178 | 115, 192, 192 | 106, 123, 123 |
| join p99, ms | 958 | 1,033 | 1,313 | 1,416 |
| viewers counted again after their relay was lost, each through a key | 562 | 565 | 155 | 78 |
| clock error allowed, ms | 10 | 10 | 7 | 8 |
| the probe's echoes that were lost or over 100 ms, of 350,000 to 570,000 | 1 | 1 | 10 | 4 |

The test network explains no gap that we can see: no host stood still for 40 ms, and a swarm ran late once, for 24 ms. All 23 gaps of the third column came
as the leader was killed. The picture's age reaches 3.7 s, probably in the first pictures of joiners. Check 11 judges nothing in these runs, since their faults
follow each other too closely and join into one of over 30 s. We made no run without faults, so the age cannot be set against one.
A first start was abandoned before any viewer joined, because its start time had already passed.

### The repeat at 7d6c646

The same two scenarios ran once each with seed 3, on fresh hosts of the same kind and layout. **Neither held all twelve checks.** Neither was run again.

| | `rough-day` | `rough-tree` |
|---|---|---|
| checks that fail, by `holdfast check` | **5 and 12**, 7 times each | **4**, 63 times |
| checks that fail, by `judge.py` | **5 and 12**, the same 7 | **4**, 3 times |
| viewers admitted, of 3,000 | all | all |
| worst raw gap, ms | 946 | 390 |
| viewers with a raw gap over 250 ms | 23 | 5 |
| picture age p50, p99, ms | 95, 272 | 105, 285 |
| failover p50, p99, max, ms | 110, 145, 155 | 110, 130, 130 |
| join p99, ms | 1,033 | 1,378 |
| viewers counted again after their relay was lost, each through a key | 534 | 90 |
| clock error allowed, ms | 9 | 8 |
| the probe's echoes that were lost or over 100 ms | 21 of 566,485 | 39 of 353,952 |

The test network was worse than in the first four runs, and each failure that we traced came with a fault of it that the scenario did not order. No host stood still for 40 ms.

- **`rough-day`, at 49 s.** Seven viewers froze for 510 to 946 ms, at five different relays. All seven ran on one host, as did all 14 with a gap over 250 ms between 48 and 51 s.
  On the other 29 hosts the worst gap in that time was 156 ms. Eight echoes to or from that host were lost or late between 49.2 and 49.7 s, and none elsewhere. So its link is the likely cause.
  But the first gaps began 0.3 s before the first bad echo, and the relays then sent that host up to 353 Mbit/s, against 246 to the median host.
  Repairs and spares may have prolonged the trouble, and this run cannot tell.
- **`rough-tree`, at 39 s, by `judge.py`.** Seven echoes to or from one relay host were lost or late within 0.2 s. Some relays changed parents, and some viewers changed relays.
  Three viewers of relay 161 were no members for 2, 20 and 170 ms, between their handover and their promotion at the next relay. None had a gap over 500 ms.
  The promise has no exception for that, so it is a miss.
- **`rough-tree`, by `holdfast check`.** The 12 violations that it lists are a false alarm. A relay that changes parents records `detached`, and then `promoted` for each member that it carries over.
  On a real clock those are up to 23 µs apart, and the checker takes that for a time without membership. It needs a change of parent that no noted fault explains, and `sim` gives such records one time.
  We did not trace the other 51, which probably are the same but for the three above. The checker is not mended.

All 43 scenarios of `tools/outside_check/scenarios` then ran in `sim` with their first seeds, and 40 hold all twelve checks by both checkers. `sim` makes no drains, so the scenarios
of rolling restarts ran without them. Checks 1, 2, 3 and 9 to 12 hold in all 43.

| scenario | `holdfast check` | `judge.py` |
|---|---|---|
| `two-leaders` | check 5, 80 times | check 5: 84 gaps and 61 keys. Check 4, 21 times. Misses 3 and 4 below, and a gap of 2,695 ms during the split. |
| `crash-ward` | holds | check 7: 3 joins of 3,174 to 3,557 ms. Miss 2 below. |
| `tight-move` | check 7 | check 7. The scenario requires a refusal, and without its drains all 287 viewers fit in the 300 seats. |

### On one machine

Each new scenario has 75 to 150 viewers, and ran in `sim` with three seeds at f758d02. None was changed after its first run. `parted-encoders` and `waking-leader`
also ran once as trials, and `changing-shifts` only as one. Checks 1, 2, 3, 9 and 10 held in every run, by both checkers.

| scenario | what breaks | result | worst raw gap, ms |
|---|---|---|---|
| `parted-encoders` | the encoders lose each other, one way and both | passes | 222 |
| `waking-leader` | the leader is paused for 0.13 to 6 s, often just after a key | passes | 198 |
| `dying-hubs` | hubs among 90 relays die, hang and are cut off | passes | 204 |
| `sick-ward` | relays lose or delay their traffic, or flap | passes | 278 |
| `changing-shifts` | every relay drains while the leader dies | passes | 188 |
| `no-room` | newcomers press on a full fleet while servers restart | passes | 10,334, with no seat free |
| `lone-encoder` | the only encoder is down for 0.1, 0.3 and 3 s | miss 2 in one seed | 3,607 |
| `two-leaders` | each encoder is left with one site | misses 3, 4 and 5 | 2,263 |
| `forgetful-voters` | the voters restart empty while the encoders are parted | miss 5 | 1,931 |

Thirteen older scenarios ran with their first seeds. `crash-ward`, `shaky-podium` and `small-change` pass on 0.2.0, and failed. The last column is from [the repeat](#the-repeat-at-7d6c646), with first seeds only.

| # | miss | replay | at d08f8ff | at 7d6c646 |
|---|---|---|---|---|
| 1 | A lone encoder is killed just after a key. Joiners wait 3 s, and then replay a cached key that is 11 s old (check 6, by `holdfast check` only). | `crash-ward`, `shaky-podium` | open | not seen |
| 2 | Joins across a lone encoder's restart take up to 1.2 s more than J (check 7). `holdfast check` starts J again there, and passes nearly all. | the same; `lone-encoder`, seed 11502 | open | **still holds** in `crash-ward`: 3 joins, up to 548 ms past J; seed 11502 was not run |
| 3 | When a split heals, the viewers of the lower term freeze for 0.5 to 1.7 s and need a key (check 5). Some are briefly no members (check 4, by `judge.py` only). | `two-leaders` | open | **still holds**: 80 violations of check 5, and freezes of up to 1.8 s |
| 4 | A standby that reaches only 3 of 7 relays takes a higher term. At the heal, the other 4 are the ones that freeze. | `two-leaders`, from 36 s | open | **still holds**: 64 of 75 viewers have a gap over 250 ms at that heal |
| 5 | Newcomers are refused for lack of seats though most are free, after every relay restarts or on the small side of a split (check 7). | `forgetful-voters`, `two-leaders` | open | not seen: nobody is refused |
| 6 | A relay is unheard for 0.9 s, and a viewer that it handed over is sent a key by a third relay (check 5). | `small-change` | fixed in 995d095 | not seen |
| 7 | Viewers are refused for lack of egress after one relay dies (check 7). | `shaky-podium` | not seen since 3c22dc2 | not seen |
| 8 | A far viewer that replays the spine after its relay's death freezes for 683 ms, a second after the block ended (check 5, by `judge.py` only). | `crash-ward` at d08f8ff, viewer 206 at 36.06 s | open | not seen |

With a lone encoder down for 3 s, one seed of three overshot the target of its downtime plus 500 ms by 107 ms. In `waking-leader` a joiner's first picture can be 7 s old, which check 8 allows.

**This checker's own faults.** It measured trailing across the two terms of a split. It let a hub that died for good block its children for good.
It took any old picture for one that was under way at a block, and it judged check 11 when too few seats remained. Each raised false alarms, and each is mended.

### A second reading of changed checks and tests

This was done after `judge.py` was written, from the differences since ee2a1f2.

| change | verdict |
|---|---|
| 09ea44a: a fault that begins after a membership has ended no longer drops it | Right for the key that a drop demands. **Slightly kinder** for declarations: if a relay demotes a viewer and is paused before it reports so, the old view may be counted for ever by that clause. It should be bounded by the session's end. Found by reading; `membership.lost_relay` covers it, and never fired. |
| A picture under way at a severe block does not end the wait | Fair, and as in 0.2.0. But it appears to excuse miss 8, whose picture was captured 2 s after the kill, so there it was **kinder** than the promise. Mended: the picture must be older than the fault itself, and come within 1 s of the block's end. Both checkers now report the same two gaps. |
| J starts again when a killed encoder is back | **Kinder** than the promise, as in 0.2.0, and it hides miss 2. It is needed only while a restarted encoder must wait 2 s for its first key. Without it one test of `tests/sim` fails, on `shaky-podium`, so it stays, and `docs/promises.md` says so. |
| Check 11 stops at a severe block of the viewer's own, and takes the longest `retry_ms` | The promise only sets such blocks aside, so the first is a little kinder, though check 6 allows that refusal. The second is the only bound that the records give. |
| Check 4's 5 s start again at a block on the path of the reports | Fair: the promise itself demands a key after such a block. It is a little kinder for a short one that a spare hides. |
| Check 9 counts only keys that a relay accepted; a key for a viewer seated after a refusal; relays that feed only each other; a leader that verifies its own frames | As the promises say. |
| The `Timing`, `Reporting` and `Safety` tests | As strict or stricter. |
| `KeyLimiter` no longer stays shut while a key is being made | As strict. That guard moved to `Producer::is_making_key`, and with it disabled `Fence.KeepsKeysApartWhenBothEncodersLead` fails. |
| `Root` feeds a child once it has answered; two new tests | As strict. |
| `ADeadOrPausedServerRecordsNothing` expects a higher term, not a new epoch | As strict. It does not assert that the epoch stays. |
| `cpu_gauge_test`: the model's waste fell from 10% to 2%, and one floor from 7/9 to 5/9 | **Weaker.** The workload was changed to fit the new gauge. Mended: the gauge now passes with both shares of waste, and with 7/9. The floors are judged at the cap, since the old ones at 3 Mbit/s would overfill the gauge's target there. |
| `LoadPassesWhatTheRelaysLinkCarries` has 120 Mbit/s, not 80, for 8 seats | **Weaker** as a floor on seats. Counting parity needs 112. Mended: it demands exactly 5 seats on 80, 7 on 111 and 8 on 112. |
| `one-relay.json` states a cap of 3.2 Mbit/s | Fair, if the content fits under it. |
| `liar_test` drops all but a liar's feedback | The same bounds on a **narrower** case: it no longer bounds what a liar draws from two relays. Mended: every lie runs both ways. One that claims loss for ever draws 2.3 times an honest stream from two relays, where the old bound was 2; that bound now holds for each relay, and 3 for the sum. |
| The browser's pictures must equal the version that was shown; doorman, passphrase, fleet page and status tests | As strict. The test of an insecure page went with its refusal. |

#### Later changes, up to 7d6c646

These verdicts come from reading the differences. No mutant or test was run for them.

| change | verdict |
|---|---|
| 54d8371: a declaration is judged by any long fault after the promotion | Stricter. It mends the first row above. aed53ca only reformats it. |
| 3155ce3: only a picture that was really on its way excuses a gap | Stricter, and tested at both of its edges. |
| 092f3bf: check 4's 5 s start again at a partition between a viewer and its relay | **Kinder** than before, and than the promise for a partition under 1,500 ms. A viewer that a spare feeds is not blocked, so it must stay a member. No test shows that the clause still fails when it should. |
| 0c4df83: check 5 allows the key of a relay that is killed while paused | **Kinder** than before, but the promise allows a key after a kill. It infers the kill from a log that ends at the pause, and allows the key from the pause's start, which is slightly more. No test shows that it still fails when it should. |
| a9fe030: check 11 counts the just displaced among those who need a seat | **Kinder** than before, since the judging stops sooner. It is within the promise's "while the remaining seats suffice", and is tested both ways. |
| e29ef6d: viewers are judged in shards | As strict. The hand-built tests use one viewer a shard, and another test compares reports across sizes. `RefusesWhatItCannotHold` rightly grew from 2,000 viewers to a million, as its limit is now the disk. |
| 1fe635c: two of a lab viewer's three other contacts are near | **An easier workload** where sites are far apart, so such results do not compare with earlier ones. It is what `/join` does, and so no kinder than the real thing. |
| `cpu_gauge_test` judges its floors at 8 Mbit/s, not 3 | The ceiling is stricter. The floors are **weaker** than in 0.2.0: the same fractions now demand 54% as many seats. The new test of four threads **failed with a gain of 2, and was changed** to the measured 3.4, so a host whose threads gain less is not covered. |
| `liar_test`, and `LoadPassesWhatTheRelaysLinkCarries` | As described above. The sum from two relays is still **weaker** than in 0.2.0, at 3 honest streams against 2. |
| `ASlowDecoder` (b94d3cc) | It demands more frames at 40 and 55 ms a frame. It is **weaker** at 250 ms, where the share that must be shown fell from 0.9 to 0.85, and the 40 ms case may settle for 30 s, not 3. |
| `ACrowdedRadio` and `ADeepQueue`, both new | **Looser than their goals.** The first allows a p99 age of 2 s. The second allows a net gap of 1,000 ms, twice the promise, and asserts none of the checks. |
| "sound comes back when its decoder has hung" | Unchanged, but **narrower**: the player now turns to libopus there, so it no longer shows that the browser's own decoder is restarted. |
| The colour test of `devices.test.js`, new | Its tolerance of 6 was set after seeing WebKit's 5. It is close to a wrong matrix's 9. |
| `Spare.ThatIsLostJustAfterAHandover...` | As strict, for a changed behaviour: no key and no further demotion at first, then one key after a demotion. |
| `Fence.MakesAKeyForARelayWhoseOwnWasVoided...` | Stricter: it now demands every check. |
| `reference_planner_test`, `MiniFleet`, `assertFaithful` | As strict, given versions. A checksum may be that of any version of its capture. |
| `wrongPictures`, the page's states, `standby_page.test.js`, and the reload test's delay of `/join` | As strict or stricter. The reload test keeps its 3 s and its assertions, and now asserts that the delay took place. |
| The mutants | As strict. Each of 0.2.0's keeps its check and wording. The new `membership-key-replaces-the-picture` was given a larger scenario and other wording, and another mutant took over the first wording. Relays that take an old term have no mutant. |

Not read line by line: the rewritten `diagnosis_test` and `server_session_test`, the fuzzers and their seeds, and the lab's renamed calls.

Two of these findings were then mended, and the runs on separate hosts were not repeated after that. A relay now records `detached` after it has promoted the members that it carries over, so
the records have no hole. Check 4's 5 s start again only at a partition of 1,500 ms or more between a viewer and its relay.
