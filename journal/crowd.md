# Keeping a crowd calm

## The problem

The fleet hides a fault while it has slack. When it is full, each viewer reacts alone, and recovery costs the most just when room is least.
This page is the viewer's side. [The keys](keys-of-a-crowd.md) and [the collapse](collapse.md) have their own.
`scenarios/crowd/` has twelve such cases. All figures here are from `sim`, by `bench/simulated/crowd.py HOLDFAST FIRST_SEED RUNS`.

| column | meaning |
|---|---|
| gap; over 250 | the longest raw gap, and the share of viewers with one over 250 ms, on the worst seed |
| freezes | the mean of the seeds. An outage is itself one for each viewer. |
| rejoin | from a relay's loss until the last of its viewers is a member again |
| live | from an outage's end until every picture stays under 1 s old |
| seats; handshakes | those of viewers who were seated before the first fault, from then on, over the class |

These are of e08eea89, on seeds 501 to 510. Every failure is a viewer left out of the membership.

| scenario | seeds that hold | gap, ms | over 250, % | freezes | rejoin, s | live, s | seats a fault, % | handshakes a viewer |
|---|---|---|---|---|---|---|---|---|
| `blink` | 10 of 10 | 308 | 0.7 | 676 |  | 2.4 | 10.3 | 0.03 |
| `building-hiccup` | 10 of 10 | 301 | 0.8 | 2 |  |  | 274.5 | 0.00 |
| `building-outage` | 10 of 10 | 330 | 2.5 | 416 |  | 1.5 | 8.0 | 0.04 |
| `building-outage-12` | 10 of 10 | 370 | 3.0 | 401 |  | 4.9 | 149.5 | 5.78 |
| `building-relay` | 9 of 10 | 352 | 1.5 | 6 | 19.2 |  | 109.5 | 1.00 |
| `hiccup` | 10 of 10 | 189 | 0.0 | 0 |  |  | 0.9 | 0.00 |
| `hub-lost` | 10 of 10 | 122 | 0.0 | 0 | 4.0 |  | 4.0 | 0.15 |
| `regions` | 10 of 10 | 95 | 0.0 | 0 |  |  | 0.7 | 0.07 |
| `relay-storm` | 10 of 10 | 250 | 0.1 | 0 | 5.5 |  | 33.7 | 0.79 |
| `relay-turn` | 7 of 10 | 289 | 0.4 | 6 | 6.3 |  | 35.8 | 0.99 |
| `site-lost` | 4 of 10 | 281 | 0.3 | 0 | 8.6 |  | 38.3 | 1.20 |
| `takeover` | 10 of 10 | 160 | 0.0 | 0 |  |  | 0.5 | 0.00 |
| `two-faults` | 7 of 10 | 360 | 0.4 | 1 | 7.7 |  | 27.6 | 1.24 |

These six were played again on seeds 901 to 910, after [the lines of keys were evened out](keys-of-a-crowd.md#lines-that-end-together) and [the last two cures](#two-later-cures).

| scenario | seeds that hold | gap, ms | over 250, % | freezes | rejoin, s | live, s |
|---|---|---|---|---|---|---|
| `blink` | 10 of 10 | 270 | 0.3 | 670 |  | 2.4 |
| `building-hiccup` | 10 of 10 | 231 | 0.0 | 0 |  |  |
| `building-relay` | 10 of 10 | 320 | 0.2 | 1 | 18.5 |  |
| `relay-turn` | 10 of 10 | 294 | 0.7 | 4 | 5.8 |  |
| `site-lost` | 10 of 10 | 320 | 0.1 | 0 | 6.5 |  |
| `two-faults` | 10 of 10 | 319 | 0.6 | 0 | 6.9 |  |

0.7.0's cores, on seed 101, had gaps of 860 ms in `relay-turn` and 1,772 ms in `site-lost`, and 145 and 107 freezes in `building-hiccup` and `building-relay`.
`hiccup` gave 9% of the class another seat. `blink` cost 5.04 handshakes a viewer and was live in 3.2 s, and the building was live 7.3 s after its outage of 12 s.

## A key that was not sent whole

The checker took any confirmation of a key after the fault as payment. So it accepted [a viewer that confirms its old key again](crowd-free-key.patch) (for 88df3d68, with `HOLDFAST_TRY=K`), which is sent nothing.
It now adds up the bytes that relays sent of that key after the fault began, and the mutant `old-key-is-confirmed-again` shows that.

We expected 0.7.0 to pass, and it did not: seven saved scenarios failed, in two ways.

- A key was sent while the old relay still counted the viewer, who held it back until the lease was out. The relay was killed in between.
- Part of a key had come seconds earlier, and was kept when that key became needless. After the next fault only the rest was sent.

The viewer cannot know when its relay died. Taking the early key for the picture and a second for the membership would break check 5 whenever the relay was only unreachable.
So the viewer takes no piece until every lease is out, and says so, and the relay begins the key again then. The held key is gone. A picture that waited for it now waits for the key's sending too.
That showed a second fault: after a long stall, stale packets renewed a lease that had long lapsed, and put the key off by 1.8 s.

## Only a crowd is restrained

The cures first went in all at once and for everyone. They turned 14 saved runs red, most of them of a few dozen viewers, and were taken back.
Of those runs we traced one. A far viewer moved off a relay that paused, its new relay was killed, and it waited 220 ms for a dead spare while the live one was about to pause again.
The rule that should have cut that wait short compared with `<` two instants that are equal in the usual case. With that mended, the gap shows on 0 of 30 fresh seeds, where it showed on 2.

Among few, a second seat or a dial costs nobody, and may hide the next fault. So relays now tell their viewers when 100 or more watch, and the cures act only then.
That also leaves the records of the small saved scenarios as they were, which was the other reason. We did not measure whether small classes would gain by the cures. A page of 0.7.0 ignores the two flags, and a relay of 0.7.0 sends neither.

On fresh seeds, before and after the viewer's first cures, `search --crowd` failed 7 and 7 of 60. Ten saved scenarios of 100 to 330 viewers, on four seeds each, broke no rule more often.

## One decision

`diagnose()` takes 22 plain values to one of 13 diagnoses, and each names whom the viewer may ask and whether it may dial. [The table](../src/core/README.md#when-a-server-fails) is also its test.
It replaced `Restraint` and rules in three other classes. The records of 119 runs were identical before and after, all but two of them of small classes.
`Link` keeps its state, but its measures of reports, pings, losses and frames are now private to four small classes. Which of two seats to keep (`FeederChoice`) and whom to dial (`Dialer`) are still not pure.

We had planned that a spare's answer should name its newest frame, so that a delay upstream would need no request. A spare already refuses unless it has a frame that is overdue, so that was not built.

## What each change gains

These are of one seed unless said, as the changes were added. They are not a full ablation.

| change | case | before | after |
|---|---|---|---|
| A silent feeder gives way to the first spare that brings a frame, and loses its seat. | `building-hiccup`: freezes; gap | 145; 274 ms | 0; 138 ms |
| In a fleet three quarters full, a viewer waits up to 150 ms longer. | `hiccup`: seats a fault | 9.0% | 0.8% |
| A spare takes 15% over its link's seats, and moves them later. | `relay-turn`, `site-lost`: gap | 741, 690 ms | 249, 245 ms |
| Such a spare always calls itself ready. | `hiccup`: handshakes a viewer | 0.76 | 0.00 |
| A viewer that hears nobody says little, and undoes its dials when the feeder is back. | `blink`: handshakes a viewer | 5.04 | 0.05 |
| After 1 s of that it withdraws its requests. | `blink`: seats | 18% | 7% |
| Probes into a dead link are slower. | a quarter of `blink`: bursts in 0.5 s | 22,704 | under 7,160 |
| The replay of one who returns has no inner frames until it is nearly live. | `blink`: live, median on campus; last | 1.5; 2.8 s | 0.6; 2.4 s |
| A far one's replay goes at its link's speed. | `blink`: live, median of the far | 2.0 s | 1.8 s |
| A queue that the spare at home shares sends nobody home, and no replay begins beside a key. | the building out for 12 s: live | 6.4 s | 5.0 s |
| Those who have their key take a quarter of the frames for 2 s. | the same | 5.0 s | 4.7 s |
| A late key asks for more. | the same | 4.6 s | 4.4 to 4.6 s |
| The queue that keys make does not cut a seat's rate below the stream's. | `building-relay`, two or three seeds: freezes | 22 | 3 |
| One who lacks a slide after a whole step asks for more. | `shared-uplink` at 450 Mbit/s, three seeds: gap | 523, 546, 608 ms | 462, 498, 537 ms |

**Patience is a trade.** With it everywhere, a building that lost its relay had 433 freezes in place of 146, since more was owed when the spare came in. So only a full fleet is patient.
At 130 ms less the spare's round trips, 2.6% still moved.

**So is a replay with no inner frames.** After the building's outage of 3 s it is live 0.1 to 0.2 s sooner, but 20 to 40 of 400 have one more freeze on the way.

**Why a blink cost five handshakes.** Reports and hellos that nobody answered shut the browser's congestion window on every connection. The spares then looked dead, and were replaced.

**Why the building took 7 s.** Its keys alone fill the link for 2.3 s, and we had blamed the want of lanes. But a third of its viewers had come back at another site, and took their own link's queue for one between the sites.
They went home, and were sent the key from both ends. The rest was order: the first to finish took a full share for live frames, while the last still fetched their keys.

## Two later cures

**A building goes back by turns.** After its relay's pause, all found that relay well again in the same half second, and each had two senders for a moment. Their turns are now spread until 3.8 s after they left.
A building of 150 had 11 and 14 gaps of over 183 ms on two seeds of eight, and now has none. The table above is of a first version, in which each waited up to 2 s more whenever it would have gone.
Some then missed the 4.3 s after which their counter hands them over. In `twitchy-hubs` five such handovers held the common frame back for 2.5 s, and a hub that paused next was left out.

**Far viewers after a blink.** We blamed their rate, which the outage's losses cut, and held it: no figure moved. They were waiting at the relay's own link, where weak links go first only for 0.5 s, and each of their steps lost 50 ms.
They now go first for as long as the gate holds their replay. A quarter of `blink` is live in 1.9 s on eight seeds, where it took 2.4. The whole of it still takes 2.4 s on the worst of ten, which is not traced.
One who returns also keeps 1.25 times its frames' rate, since we saw a lossy one cut to half of that for 2.2 s. That gain is not measured by itself.

## What failed

| try | result |
|---|---|
| Withdrawing requests as soon as nobody is heard | Two lost pings look the same. A far viewer gave up a seat that had just been granted, and had a gap of 706 ms. It now waits 1 s, and pings twice. |
| A key for far viewers after 3 s | The replay beside it took the link, and the last was no sooner. |
| No inner frames until 0.5 s from live | `blink` is live in 2.2 s, but gaps reach 365 ms. |
| Not counting an outage's losses against the rate | No change for the last. |
| Taking every far-behind viewer with a lossy key for one of a building | That took in joiners, and thinned one to 15 frames a second with no fault. It was on main for 13 minutes. |
| [No second dial while the feeder stutters](crowd-stutter.patch), on fa1cf8e3 | 2% fewer handshakes in `slow-fleet`, and none fewer in `all-late`. |
| Keys that pause after each spine frame | 19 freezes in the building, and members 1.5 s later. |
| A smaller slide starts a spine step under a low cap | `thin-uplinks` failed 1 of 4 seeds with it and without. |
| A relay that is short of CPU waits 1 s before it halves the frame rate | Far viewers were thinned as before. The gauge takes 1.2 s to see the loss, and their frames are late by then. |
| Slowing probes between servers after 150 ms of silence | Nine seeds in ten of `deaf_leader_claims_keys` had long gaps. |

## Lanes, which lost

[This patch](crowd-lanes.patch), on d45e80c5, has the first cures and also lets viewers behind one bottleneck take turns at it. A relay finds them with no word of addresses:
each seat marks the slices of 100 ms in which its packets met a queue, and sixteen with like marks form a lane. A lane has one rate, cut by the median queue, and keys get what frames leave.

| seed 101 | without | with lanes |
|---|---|---|
| `building-relay`: freezes; rejoin | 146; 17.0 s | 0; 20.9 to 23.3 s |
| `building-hiccup`: freezes | 0 | 45 to 315 |
| the building out for 12 s: live | 7.3 s | 10.7 to 11.7 s, with a fifth fewer bytes |

Finding the lanes worked within a few spine steps. The rate did not. Viewers not yet in a lane fill the queue, so the lane cuts itself to a tenth. At each spine frame it is cut again, and uses about 88% of the link.
And a seat does not know its share, so it leaves out no frames while the lane is behind.

## The collapse

A scenario's `hosts` gives `sim` hosts that stall, cards with deep queues both ways, and encoders that share a card. In `scenarios/cases/collapse.json` twelve lectures' cards are squeezed for 5 s. On 0.7.0, seed 1:

| what amplifies | how much |
|---|---|
| elections | 26 before the squeeze, from stalls of up to 120 ms and from join keys that fill the encoders' card; 35 in and just after it |
| encoders' hosts | They offer 81 to 96 Mbit/s, where the lectures need 33. Each election brings checkpoints and a replay to the new standby. |
| relays | They offer 2.2 times their calm rate for 2 s after the queue ends, since all 240 viewers were dropped and need a key. |
| seats and handshakes | about four of each for a viewer |
| the link gauge, on seed 101 | Relays take the squeeze for their link's rate, and refuse 35 watchers to the end of the run. |

That last one is what lasts. [The cures](collapse.md) have a page of their own.

The standbys' link trials are not in `sim`. By their constants each sends at least 12 Mbit/s for 5.6 s, whatever the stream needs, so a hundred offer 1.2 Gbit/s. That fits the 700 Mbit/s seen on real hosts.
Eight at most now run at once on a host, and half of those stop after 0.8 s. That was not run on real hosts.

## The figures of 0.8.0

This is `bench/simulated/crowd.py` at 6ba4ca33, on seeds 9500 to 9509. A cell is the worst seed's, unless it says otherwise.

| scenario | hold | gap, ms | over 250, % | freezes, mean | rejoin, s | live, s | seats a fault, % | handshakes a viewer |
|---|---|---|---|---|---|---|---|---|
| blink | 10 | 283 | 0.1 | 670 | | **2.6** | 8.5 | 0.03 |
| building-hiccup | 10 | 220 | 0 | **0.2** | | | 279 | 0 |
| building-outage | 10 | 365 | 4.0 | 429 | | 1.5 | 10.2 | 0.07 |
| the same, of 12 s | 10 | 343 | 2.5 | 400 | | **4.9** | 149 | 5.72 |
| building-relay | 10 | 324 | 0.2 | **0.7** | 18.2 | | 107 | 1.00 |
| hiccup | 10 | 232 | 0 | 0.2 | | | 0.9 | 0 |
| hub-lost | 10 | 152 | 0 | 0 | 4.4 | | 4.2 | 0.22 |
| regions | 10 | 95 | 0 | 0 | | | 0.7 | 0.10 |
| relay-storm | **9** | 384 | 0.3 | 0.2 | 5.5 | | 38.8 | 0.78 |
| relay-turn | **9** | **465** | 0.7 | 6.4 | 6.0 | | 39.3 | 0.98 |
| site-lost | 10 | 308 | 0.1 | 0.1 | 6.8 | | 44.2 | 1.17 |
| takeover | 10 | 193 | 0 | 0.1 | | | 0.6 | 0 |
| two-faults | 10 | 290 | 0.6 | 0.5 | 7.0 | | 29.2 | 1.44 |

Bold misses its aim: all ten seeds, gaps of 400 ms, no freeze in the building, and live in 2 s or 4.5. `relay-storm` sent one needless key, and `relay-turn` left one viewer out. Neither was traced. The freezes of the outages are the outages themselves.
At 09a00691 all 130 runs of seeds 9400 to 9409 held, with a worst gap of 398 ms, and were live in 2.4 and 4.9 s.

## What is next

1. **Far viewers after a blink.** Some turn to a spare just as they return, and have two senders. Each of ten spine steps waits a round trip, which alone is 1.5 s at 140 ms. Only one frame that spans the outage can beat that: an anchor from the last common frame that they hold.
2. **The building's last freezes.** About one viewer of 400 has one while the keys are sent. A slide fills a link with a fifth to spare for 0.4 to 0.55 s, whatever the order, so only a coarser slide can help there.
3. **`overload-spreads`** shows on 3 of 16 seeds from 701. All three [leave viewers out of the membership](keys-of-a-crowd.md#what-is-next).
4. **`thinned-while-moving`** needs a CPU gauge that sees a loss within 0.3 s.
5. **A far joiner on a heavy film** shows about 22 frames a second, since its leaves come just after its playout delay. `freed_seat` breaks check 8 by that on 2 of 16 fresh seeds, with the cures and without.
