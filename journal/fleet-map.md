# One map of the fleet, and who is owed a seat

All figures are from `sim`. "Before" is 0.5.0. [A pass for each seat](seats.md) has the design that this changes.

## The problem

A relay knew a random sample of the others, four in every second beacon, and a viewer a sample of that sample. Five faults came from it.

| fault | how we knew |
|---|---|
| After a power cut, viewers dialed dead relays for minutes. | With 3 of 40 relays back, 18 of 100 were stuck, and 3 never returned. With a boot that took a minute, 14 were stuck. |
| A relay that another relay fed did not know its own parent. | Offers left out the relay that they were sent to, and a parent passed on only what it had been sent. |
| A viewer was told "Full" beside free seats. | A chain of redirects that ran out of time became the reason of its last link. A relay that was cut off refused by its old sums. |
| Owed seats were shared out by rounding rules. | Each relay had only the fleet's sum, and the ids of four relays. |
| Under overload, watchers were evicted, and the fleet held far more seats than it owed. | [The runs of 100,000](hundred-thousand.md). We had no small case. |

## Seeing the overload on one machine

`tests/lab/sim/wavering_seats_test.cpp` has 12 relays whose CPU seats change twice a second, between 6 and 16. There are 120 watchers, 200 who wait, and a hall of 20 whose shared link falls to 1 Mbit/s behind a queue of 4 s.

We expected the wavering to evict. It evicted nobody: all 17 to 21 evictions of a run were in the hall. No relay took those seats. The viewer did, since after 3 s with no picture it took a spare's "Full" as its own answer.
We also expected a flood of answers to those with no seat, and could not make one. They drew 0.33 a second before and after, with periods of 100 to 500 ms. The flood went to viewers who *had* a seat, and were stalled or asked to move.
The large runs counted all answers and divided by the seatless, so the table does that too.

| seeds 1 to 3 | evicted | most seats owed | answers to the seated in 20 s | all answers, for each second of a viewer with no seat |
|---|---|---|---|---|
| before | 21, 17, 17 | 138, 149, 116 | 3,870, 3,858, 3,483 | 1.43, 1.45, 1.32 |
| the map, one claim for each viewer, a wait after "Full", and no more moves than there are seats for | see below | 59, 59, 56 | 1,079, 1,200, 1,170 | 0.64, 0.67, 0.67 |
| and a dip of the CPU's seats moves nobody for a second | 0, 0, 0 | not kept | not kept | 0.59, 0.53, 0.56 |

The changes of the second row were measured only together. These cured the evictions, in the order tried, on a smaller fleet with the same hall:

| rule | evicted, of 20 |
|---|---|
| none | 20 |
| take no refusal while the feeder's echo has moved in the last 3 s | 19. An overflowing queue can pass nothing for 3 s. |
| take one only if another relay answered quickly while the feeder had long been silent | 20. The viewer took the jam for a link that drops large packets, which was exempt. |
| that, with no exemption | 0, but 2 in the larger fleet |
| and never close a request at the relay that has the viewer's seat | 0 in both. That request had taken the seat over, and its welcome was stuck in the queue. |

A viewer also keeps its old seat until the new feeder has heard that it is the feeder. We did not see that case evict anyone; a relay frees a silent seat that is only on trial after 2 s.

The relay's log had called the fleet's sum of owed seats `held_seats`. It now gives the seats that this relay holds, which cannot exceed its free ones.

## How the map travels

| option | verdict |
|---|---|
| versions, and changes since the last one acknowledged | Rejected on paper. A relay that changes its parent needs everything again, a new root starts its versions anew, and a row that moves between hubs can be left silent by the old one. |
| pages of rows that go round for ever, with contacts sent on request | Chosen. There is no state to lose. |

A row is about 9 bytes, and a contact about 120. A beacon has room for some 90 rows, so by arithmetic 1,000 relays take 0.6 s to go round, at 2% of the stream's bytes. Upward, a relay sends at most ten more messages a second, of at most 256 bytes.
`tree-1000.json` holds all twelve checks with it.

A viewer is told 128 relays at most. All 1,000 would be half a key frame for each of 100,000 viewers, and it could not dial them in any useful time.
The relay ranks the rows and sends the best three with a refusal. We did not send the viewer the free seats of every relay, since they are stale within a second.

## Dealing the owed seats

Shares in proportion to free seats change whenever a newcomer takes one, so each relay had to remember its last six figures and round up. Holding the first seats in the order of ids is stable, but shuts whole relays to newcomers.
So the owed seats are dealt like cards, one round at a time. A newcomer takes only a seat that was not dealt, which changes nobody's share. A test checks both that and the sum on 500 random fleets.

We also tried a plain rule in place of all this: always keep one relay's seats free, and give them only to holders of a pass ([the patch](fleet-map-plain-rule.patch)).
The checks accept it in the three cases that we played, but students pay for it all the time, and not only after a fault.

| viewers admitted | dealt when owed | the plain rule |
|---|---|---|
| `crowded-door` | 140 | 95 |
| `reload-in-full-fleet` | 136 | 85 |
| `full-pause` | 40 | 20 |

## Seats that were lost

A far class of 12 in a full fleet lost all 12 seats on each of four seeds when every server restarted, since near newcomers came first and nobody remembered the class. Now every viewer keeps the last audience that it was told, and a new fleet believes that once.
Our first form took the word at the next review, 105 ms later, and three newcomers got in before it. Our second guess, that any higher figure may be believed, held seats after an ordinary leaving. So the figure names its epoch.

When all of a class's relays were lost for good, it lost 0, 1, 6 and 1 seats on four seeds, since only a relay that came back looked for missing viewers. Now any loss of a relay does that, and none is lost.

What remains is a relay that is cut off from its students, but not from the fleet. It takes them for seated for 10 s. One whose own link is down meanwhile cannot claim a seat elsewhere: 3 seeds of 10 of `slow_chase_for_seats`.
Holding seats for all who are silent would refuse newcomers in every outage of a building, so we did not.

Later we found a cheaper form. A relay none of whose seats has answered for 300 ms counts them as *missing*, against the audience from before. The fleet takes the largest such figure and not the sum,
so a building's outage holds at most twice one relay's viewers' seats, and those who turn up elsewhere stop counting. `slow_chase_for_seats` then lost a seat on 1 of 60 fresh seeds, against 22.

On that seed two newcomers took the last seats 119 and 194 ms after the cut. The window can shrink, but no system that fills its last seat can close it:

1. Take a run with no fault in which a relay B gives a newcomer its last seat at time t. There is one, or the fleet never fills.
2. In a second run, relay A is cut off from its viewers for good just before t, by less than any packet's way to B. B has the same inputs until t, and does the same.
3. Check 11 counts the seats as they were at the cut, so it owes A's watcher that seat. Taking it back from the newcomer is an eviction, which check 7 forbids.

A second reader found that this holds only for one packet's time. Our 300 ms, and the way to the root and back, are beyond it. A system could pass by welcoming a newcomer only on trial, and having it leave by itself before its first picture. The argument then holds for the moment of that picture.
We did not build that. It would delay the last newcomers by half a second, and only move the window: a watcher whose relay is cut off just after it loses the seat all the same.

## A welcome that came late

One eviction was left, on 1 seed in 60 of `replay_falls_ever_further_behind`. A joiner had asked one relay by both carriers. The first welcome was held up by a lost segment, and came after the second connection had taken the seat over.
The viewer took it for the newer, and closed the connection that had the seat. A welcome now counts only if it is no older, by the relay's own clock, than the other connection's last notice.

## A power cut

With the whole map, a viewer that has heard no relay for 4 s dials all of it in 8 s, by WebSocket. We did not start sooner, because the usual cause is its own link, and Chromium delays later sockets for each that fails.

| 100 viewers, 40 relays | stuck before | now |
|---|---|---|
| 3 relays come back | 18 | 0, and all twelve checks hold |
| they boot over a minute | 14 | 0, and all twelve checks hold |
| 600 viewers who nearly fill them, after a cut of ten minutes | 42 | 0. One viewer's return is late. |

`slow-search` stays. Its test cuts 15 of 16 relays off from every server, so no map can name the one that has the stream. The viewer must then hold a connection to each, or dial three a second for as long as the encoder is down.
Two other tests forbid both, with at most 6 connections and 1.25 dials a second. That covers 11 relays in the 4.1 s.

## The permit to drain

Our first rule gave a permit only when the other relays could seat everyone. In a full fleet the relay then kept its viewers to the end, while newcomers took the seats that they could have moved to (wide seed 55200175).
So a relay that the others cannot seat gets its permit once no more room is to be expected. That seed still fails on 10 of 12 runs, against 1 before. It has 13 viewers for 12 seats, and two drains.
The seats that come free now go to watchers who have none, and not to those of the draining relay, so that drain runs out of time.

## A swarm with no WebSocket

We thought that pacing its dials by the browser's throttle would bring it back after an outage. That alone failed in 2 runs of 2. The swarm also asked for new pins only once it had no seat, which is 10 s into a silence, where the page asks much sooner. With both, it passed 2 of 2.

## What it cost

The change added about 650 lines to `src/`. It removed five named durations and added five, where we had hoped for fewer: the viewer's timers for following offers are all still needed, since check 7 bounds its answer.

## The search

| seeds | before | after |
|---|---|---|
| 400 of `--full`, from 55,100,000 | 50 fail | 47 |
| the first 187 or so of `--wide`, from 55,200,000, with the key ledger on both sides | 22 | 26 |

Both differences are within what any change of timing does. No safety rule failed. The search seldom has a fleet of over ten relays or a long outage, so it could not show much of a gain.

## A hidden tab

The exact map showed an older fault. In `faults.json` at a fifth, a site is cut off for 1 s and the other fills up, so a relay truly says "Full". A hidden tab took that as its answer at once, since it had displayed nothing for 3 s.
A hidden tab's freeze now counts from the last frame that it verified.
