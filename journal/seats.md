# A pass for each seat, and what a seat reserves

[One capacity](one-capacity.md) has the design that this changes. All figures are from `sim`.

## One viewer could hold every seat

A relay held a seat for any viewer id that a waiting hello named, if the hello also named the epoch, which every notice reveals. A review
showed one connection holding 1,250 seats in a fleet with 999 free.

| option | what is wrong with it |
|---|---|
| bind a connection to its first id | Each further connection still holds a seat that it was never given. So does closing and opening again, 5 s at a time. |
| a pass for each seat, and one number at the root that rises with admissions and falls with goodbyes or after 35 s | Rejected on paper. Taking seat after seat with no goodbye holds each for 35 s, which is worse than the fault. The root would also need counts that survive restarts, takeovers and a tree that counts a relay twice, and relays would still need their shares of a number that is a moment old. |
| a pass for each seat, and claims keyed by it (716047b) | Chosen. |

A pass is an HMAC of the holder's id under the fleet's secret. A connection stands for one id and one pass, a waiting viewer's claim ends with its
connection, and a vanished viewer's seat is held no longer than it was used. `tests/relay/seat_pass_test.cpp` tries each way round those rules.

The pass replaced the epoch as proof, the memory of the epoch before, the rule that a young relay believes any epoch, the `watching` bit and the page's count of
reloads. It did not make the code smaller: `relay` went from 3,074 lines to 3,133, with one stored flag fewer and one stored instant more.

What is left:

- A pass does not expire, since the cores share no clock that outlasts an epoch. A changed client can use an old pass to come before newcomers, for one seat.
- Each connection can still take a real seat, with or without a pass. Only personal tickets limit connections, and they do so at each relay.

## One pass held a seat at every relay

One pass, shown at ten relays, was counted ten times. We took that for the fault, and it was the smaller half. Each relay rounds its share of the reservations up, so
even one claim at one relay held the last seat of all of them. In `HoldOneSeatThoughShownAtEveryRelay`, counting the pass once still left nine free seats of nine held.

| option | verdict |
|---|---|
| a pass that is good only at the viewer's own few relays | Rejected on paper. A displaced viewer must come first wherever a seat is free. If a redirect extends the pass, its bearer can walk it round the fleet. It also leaves the rounding. |
| round shares down, or at random | Rejected on paper. Five relays with one seat each would all give it away at once, and the viewer who is owed one would get none. |
| parents divide the reservations among their children | Exact, but not built. Every relay would need its own figure in each beacon, and a rule for when that is stale. |
| two lists of four in the fleet's sum (2d41f6e) | Chosen. |

A report names four of the passes that it counts, and a parent counts each once. The sum also names the first four relays that have room, and a relay holds nothing if those before it
suffice. Four is what fits: a test keeps the fullest report within the 256 bytes of check 10. With more than four reservations, rounding can again hold up to one seat at each relay.

## A hiccup filled the fleet

On seed 202 of `quarrybend.json`, 53 joiners were refused in the second after the leader died. Within 150 ms, 857 viewers had been seated a second time at their spares, and 675 requests
had been redirected. Each of those left a reservation until the viewer's next ping, a second later.

We had thought that the takeover itself was the cause. But 30 takeovers in a fleet a fifth the size, each 3 ms later than the last, seated two viewers twice. On seed 202 the new leader's first frame came 40 ms after its first beat.
Spares measured the viewers' wait from that beat, and so blamed the feeders. A takeover's pause now ends at its first frame.

Other hiccups will come, so the count had to be right as well. A viewer that stalls while it still hears its feeder only *borrows*. It reserves nothing, and the fleet counts a borrowed seat as
room, so a newcomer is redirected and not refused. The hard part was when a feeder counts as heard. These are 160 seeds of `far_viewer_is_left_on_tcp`, an overfull fleet in which a relay dies every 1.2 s:

| a viewer only borrows | runs with a gap over 500 ms | runs with a late join | refused on seed 202 |
|---|---|---|---|
| never, as before | 32 | 0 | 53 |
| if it heard its feeder within 300 ms, and every second seat counts as lent (2d41f6e, and borrowers get no owed seat) | 59 | 12 | 0 at 2d41f6e |
| if it heard its feeder within 100 ms, and only such seats count as lent (chosen) | 38 | 2 | 4, before the pause ended at the first frame; then 0 |

The second row needed no new field, and we landed it first. It made a dead relay's viewers wait 200 ms longer for their rights, and newcomers chased seats that were never coming back.
The third has a price. If every relay falls silent at once for over 100 ms, each viewer must take its own for dead, and a nearly full fleet can refuse joiners for about a second.

## Borrowers took the seats that were held

`crowded-door.json` held on the seed that its test runs, and failed check 11 on 4 of its first 24. The returned relay held its last seat for one viewer. Seated viewers on weak links
borrowed that seat again and again for 100 ms, since a pass came before any reservation, and its owner was refused whenever it asked in such a moment.

| rule | runs of `crowded-door.json` that fail check 11 |
|---|---|
| none | 4 of 24 |
| a borrower gets no seat that is owed | 2 of 60 |
| that, and a viewer with no seat is asked to wait while a second seat is under 400 ms old | 5 of 100 |
| a viewer that has a seat, however stalled, gets none that is owed to one who has none (chosen) | 2 of 100 |

The second rule missed viewers whose feeder had been silent for 100 ms, which a weak link often causes. The third added a timer and gained nothing. The chosen rule is a plain order: those with no seat, then those with a
stalled one, then newcomers. In its two misses, a far viewer followed offers among near relays for 1.5 s and never reached the returned one. Following the largest offer first cured one of the two, so we left that.

With all of this (cfa7396), `quarrybend.json` holds all twelve checks on seeds 201 to 205, and `rough-day.json` and `small-fleet.json` hold them on seed 201.

The fault search gained little. Of 500 fleets that are short of seats (`search --first 70000 --seeds 500 --full`), 4 failed check 11 before and 3 after, and 20 had a late join both times. These causes are left:

- When every server restarts, newcomers can reach a relay before any viewer that was watching. Nothing then says that there was an audience.
- A pass does not name a relay. When two faults overlap, the viewers of one can take the seats of a relay that returns from the other.
- At the heal of a split, a viewer that is told that no key can be made gives up its seat, and another may take it.

## A reload

The page already kept its id and its relay. The lab did not, because its records need a new id for each life, so 36 of 40 reloaded viewers were
refused for 15 s. Both now do the same: a new id, the old pass, and the old relay first. None of the 40 is refused. A duplicated tab has the pass too, so a seat is
handed over only once it has been silent for 200 ms.

## Redirects that never ended

A redirect turned into a refusal only if room looked scarce. With three relays that offered many seats, all held for others, a newcomer went round for as long as they were held. Seven
hand-made fleets of up to 5,000 viewers did not show it. Of 80 random ones whose largest relay is away for 25 s, four did, all with relays of middling size.
`scenarios/cases/crowded-door.json` is one, with 10 late joins.

Now any chase of two redirects or more ends in a refusal after 1.5 s. That alone refuses viewers for whom there is room, since near relays with a last seat or two offer each other.

| after the second redirect | runs of 12 that refuse someone at 90% full | of the 80 fleets: late joins | viewers who miss check 11 |
|---|---|---|---|
| as before, with no end to the chase | 0 | 28 | 0, by a laxer check |
| follow the offers in order | 3 | not run | not run |
| pass over relays that were dialed lately (716047b) | 0 | 4 | 2 |
| try offers of 8 seats or more first (2d84859), chosen since it keeps no state | 0 | 5 | 1 |

The five late joins are of viewers who asked just before the only relay with seats came back. Those that we traced were far away, and were admitted 1.5 to 2 s
after asking. The one who missed check 11 did not reach the returned relay before its chase ended, and got its seat at the next try. Forty more fleets had neither fault.

## What a seat reserves

A seat reserved 1.75 times the cap: 1.4 for a viewer that loses 8%, on 80% of the link. So 40 relays of 1 Gbit/s seated 2,799.

Our first plan was a lower default cap. These are the frames a second of a clean viewer, with one version of each capture:

| cap, Mbit/s | 3.2 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|
| `lecture` | 30.0 | 30.0 | 30.0 | 30.0 | 30.0 | 30.0 |
| `heavy-content` | 20.0 | 27.4 | 29.8 | 29.8 | 29.8 | 29.8 |
| `cases/egress-full` | | | 23.8 | 26.1 | 28.3 | 30.0 |
| `cases/crowded-radio` | | | 15.0 | 19.3 | 24.8 | 30.1 |
| `cases/one-far-viewer` | | | 9.5 | 16.1 | 27.7 | 30.1 |

We had set 5, from the first two rows, when the tests of the last three failed. In a fast scroll each frame pays for all that has changed since its reference, so
skipping a capture saves little, and the rate collapses. The real codec lowers its quality first, and the synthetic one cannot. The default stays 8, and `init` and `doctor` name
the cap at which a class fits.

So the reserve had to fall. A mixed audience draws 1.11 to 1.13 times the cap, and one that is all far and lossy 1.31 to 1.43, before 6% of headers. These are 60 viewers
at the cap, as least frames a second and median delay in ms:

| cap | links | ten times the link | 1.75 for each seat | 1.47 for each seat |
|---|---|---|---|---|
| 8 | mixed | 27.9, 123 | 28.7, 141 | 28.7, 155 |
| 8 | `home_weak` | 28.0, 246 | 28.7, 263 | 28.8, 296 |
| 8 | `far` | 26.4, 435 | 27.0, 469 | 26.4, 520 |
| 3.2 | mixed | 27.8, 72 | 28.5, 107 | 28.4, 125 |
| 3.2 | `home_weak` | 27.9, 174 | 28.5, 208 | 28.5, 230 |
| 3.2 | `far` | 27.6, 311 | 27.2, 397 | 26.0, 530 |

All twelve checks held in every run. A flat 1.45 would keep the promise, but a lossy audience would be up to 130 ms later than before. So a seat reserves 1.45, and a relay keeps one more
seat empty for every five viewers who lose over 5%, which comes back to 1.75 if all do. The last column is what happens if losses rise only after the seats are given.

Those empty seats are kept only from newcomers. Taking them off the capacity would be simpler, but measured losses waver, and a viewer who was watching could then find its seat gone.

- `quarrybend.json` seats all 3,000 and holds all twelve checks on seed 1, with a worst raw gap of 288 ms.
- `small-fleet.json` seats all 3,000 too. Its worst raw gap is 490 ms, at the relay whose link flaps, against a target of 200. One viewer there was left out of the
  membership for 108 ms, which fails check 4.
- Five relays of 940 Mbit/s with 749 viewers of that mix, at a cap of 3.2 for a minute, lost one relay for good. All twelve checks held, at 27.6 frames a second or more.

## A small fleet on a rough day

The target for `small-fleet.json` is all twelve checks in `trial`, with a worst raw gap of 200 ms. **It is missed.** In `sim`, a third of the viewers had a gap over 250 ms, nearly all at two slide flips.

The first guess was the relays' links, since a flip for 215 viewers fills 1 Gbit/s for 200 ms. But the records showed relays that sent nothing for the first 440 ms, because they did not have the frame yet. The encoder paces what it sends by the
queue that most of its children meet, and it measured that by the round trip. Each flip fills every relay's own link, so every receipt came 20 ms late. The encoder cut its pace, and had not recovered by the next flip. It now goes by the
one-way delay, which the rate controller already had (a208c08).

| `sim`, seeds 1 and 2 | viewers with a raw gap over 150 ms | over 250 ms | worst, ms | checks that fail |
|---|---|---|---|---|
| by the round trip | 56%, 69% | 32%, 36% | 508, 495 | 5 and 12; none |
| by the one-way delay | 1.1%, 1.0% | 0.27%, 0.27% | 341, 561 | none; 12 |
| that, with the other changes up to 3ef1f40, and seed 3 too | 2.8%, 1.2%, 1.4% | 0.47%, 0.27%, 0 | 282, 576, 211 | none; 12; none |

Two trials followed, at dde482f on an idle Zen 3 VM with 32 vCPUs. Seed 1 held all twelve checks, with a worst raw gap of 296 ms, and 1.3% of viewers had one over 250. The five worst gaps were at 27 s, where the swarm
itself ran 282 ms late, so that run says little about the target. On seed 2 the swarm exited with code 2 at 125 s, just after the search that is described next, and its message was not kept. We suspect the limit on open files,
which ended swarms in the same way in [the runs of 100,000](hundred-thousand.md#the-runs).
A second run of that seed, at dfe21f5, confirmed it: "Too many open files" at 125.5 s, with a limit of 20,000. That is over six sockets a viewer where three are usual, and we did not find out who opens them.

**What is left is the search for a seat.** At 121 s a relay with about 200 viewers is cut off, and most of the others are full. The worst viewer that we traced was redirected by both spares, at 183 and 235 ms, and had a seat at a third relay at 811 ms.
A spare could lend a seat beyond its count, since a relay tolerates a tenth more before it sheds anyone. But a borrower often stays, and a lossy audience at the cap needs that tenth, so this would trade the fifth promise for the twelfth check. It was not built.
