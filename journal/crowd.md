# Keeping a crowd calm

**The cures below are not in the product.** They turned [fourteen saved runs](#what-the-cures-turn-red) red, and are kept as [a patch](crowd-cures.patch).
What is in: the stricter check 4 and the viewer's fix for it, the scenarios and their benchmark, `sim`'s hosts, `search --crowd`, and the standbys' turns.

## The problem

The fleet hides a fault while it has slack. When it is full, each viewer reacts alone, and recovery costs the most just when room is least.
`scenarios/crowd/` has twelve such cases. All figures here are from `sim`, by `bench/simulated/crowd.py HOLDFAST FIRST_SEED RUNS`.

| column | meaning |
|---|---|
| gap; over 250 | the longest raw gap, and the share of viewers with one over 250 ms, on the worst seed |
| rejoin | from a relay's loss until the last of its viewers is a member again |
| live | from an outage's end until every picture stays under 1 s old |
| seats; handshakes | those of viewers who were seated before the first fault, from then on, over the class |

0.7.0's cores on seed 101, and those with the cures on seeds 301 and 302:

| scenario | seeds that hold | gap, ms | other |
|---|---|---|---|
| `blink` | 1 of 1; 2 of 2 | 253; 248 | handshakes 5.04; 0.03. Live 3.2; 3.0 s |
| `building-hiccup` | 1 of 1; 2 of 2 | 274; 310 | freezes 145; 2 |
| `building-outage` | 1 of 1; 2 of 2 | 335; 224 | handshakes 4.39; 0.03. Live 1.8; 1.6 s |
| the same, for 12 s | 0 of 1; 2 of 2 | 959; 440 | handshakes 5.94; 5.83. Live 7.3; 7.3 s |
| `building-relay` | 1 of 1; 2 of 2 | 430; 255 | freezes 107; 12. Rejoin 17.5; 18.3 s |
| `hiccup` | 1 of 1; 2 of 2 | 97; 152 | seats 9.0%; 1.1%. Handshakes 2.93; 0 |
| `hub-lost` | 1 of 1; 2 of 2 | 132; 95 | |
| `regions` | 1 of 1; 2 of 2 | 93; 95 | |
| `relay-storm` | 0 of 1; 1 of 2 | 135; 166 | rejoin 7.1; 6.2 s |
| `relay-turn` | 0 of 1; 0 of 2 | 860; 250 | rejoin 7.6; 7.3 s |
| `site-lost` | 0 of 1; 0 of 2 | 1,772; 311 | rejoin 9.6; 8.0 s |
| `takeover` | 0 of 1; 2 of 2 | 267; 117 | seats 0.4%; 1.2% |
| `two-faults` | 0 of 1; 0 of 2 | 367; 297 | rejoin 7.4; 8.0 s |

What still fails with the cures is check 4: up to 27 viewers are members again too late. Of the fault search's 400 seeds from 690000000, 0.7.0's cores fail 29 and those with the cures 28.

## A key that was not sent whole

The checker took any confirmation of a key after the fault as payment. So it accepted [a viewer that confirms its old key again](crowd-free-key.patch) (for 88df3d68, with `HOLDFAST_TRY=K`), which is sent nothing.
It now adds up the bytes that relays sent of that key after the fault began, and the mutant `old-key-is-confirmed-again` shows that.

We expected 0.7.0 to pass, and it did not: seven saved scenarios failed, in two ways.

- A key was sent while the old relay still counted the viewer, who held it back until the lease was out. The relay was killed in between.
- Part of a key had come seconds earlier, and was kept when that key became needless. After the next fault only the rest was sent.

The viewer cannot know when its relay died. Taking the early key for the picture and a second for the membership would break check 5 whenever the relay was only unreachable.
So the viewer takes no piece until every lease is out, and says so, and the relay begins the key again then. The held key is gone. A picture that waited for it now waits for the key's sending too.
That showed a second fault: after a long stall, stale packets renewed a lease that had long lapsed, and put the key off by 1.8 s.

## What each change gains

These are of seed 101 unless said, as the changes were added. They are not a full ablation.

| change | case | before | after |
|---|---|---|---|
| A silent feeder gives way to the first spare that brings a frame, and loses its seat. | `building-hiccup`: freezes; gap | 145; 274 ms | 0; 138 ms |
| In a fleet three quarters full, a viewer waits up to 150 ms longer. | `hiccup`: seats a fault | 9.0% | 0.8% |
| A spare takes 15% over its link's seats, and moves them later. | `relay-turn`, `site-lost`: gap | 741, 690 ms | 249, 245 ms |
| Such a spare always calls itself ready. | `hiccup`: handshakes a viewer | 0.76 | 0.00 |
| A rise in the audience counts only after 600 ms. | `relay-storm`: refused | 78 | 0 |
| A viewer that hears nobody says little, and undoes its dials when the feeder is back. | `blink`: handshakes a viewer | 5.04 | 0.45 |
| Keys for membership take only the room that frames leave. An overfilled relay sheds down to the others' room, and a key's pace goes by the crowd's queue. | `relay-storm`, `relay-turn`: rejoin | 7.2, 7.5 s | 4.9, 5.5 s |
| Sixteen or more keys are paced at home too. | `hall-loses-its-relay`, seed 1: freezes | 144 | 0 |
| The same. | `building-relay`: freezes; rejoin | 146; 17.0 s | 10 to 30; 19.0 s |

We did not measure by themselves the slower probes into dead links and queues, the second request that passes a silent spare, or the earlier spine step under a cap below 3.2 Mbit/s.

**Patience is a trade.** With it everywhere, a building that lost its relay had 433 freezes in place of 146, since more was owed when the spare came in. So only a full fleet is patient.
At 130 ms less the spare's round trips, 2.6% still moved. A kill in a full fleet of eight then gave a gap of 249 ms.

**Why a blink cost five handshakes.** Reports and hellos that nobody answered shut the browser's congestion window on every connection. The spares then looked dead, and were replaced.

**Wrong guesses.**

- Slowing probes between servers after 150 ms of silence gave nine seeds in ten of `deaf_leader_claims_keys` long gaps. Only a known queue slows them now.
- Shedding down to the others' room first sent a full relay's own members away. It went on counting them, so a later cut left them out unnoticed.
- A crowd's count of keys began anew with one straggler, which froze the others' pace. We tuned the aimed queue for three rounds before seeing that.

## What the cures turn red

Each breaks its rule once or twice, with all the cures in (b2b41aa0). The last column counts the fresh seeds that break that rule, without and with them, by `tests/lab/played/compare.py`.

| scenario | seed | rule | fresh seeds |
|---|---|---|---|
| `rough-day`, at full size | 6801 | `membership.left_out` | not compared |
| `thin-uplinks` (`sim.Overload`) | 1 | `membership.left_out` | 3; 3 of 6 |
| `silent_spare_is_dialed_first` (`sim.Search/Found`) | its first | `recovery.gap`, `recovery.key_sent` | 0; 2 and 14; 16 of 30 |
| `far_helper_is_left_on_tcp` | 204466 | `return.late` | 0; 1 of 30 |
| `joiner_makes_do_with_an_old_key` | 13000488 | `recovery.key_sent` | 0; 1 of 30 |
| `replay_falls_ever_further_behind` | 8201198 | `recovery.key_sent` | 0; 1 of 20 |
| `carried_over_behind_a_dead_hub` | 8608435 | `recovery.gap` | 0; 0 of 30 |
| `redirected_back_to_a_flapping_relay` | 10029512 | `return.stuck` | 0; 0 of 30 |
| `last-relay-standing` | 9601 | `recovery.gap` | 0; 0 of 20 |
| `rough-night` | 11101 | `recovery.key_sent` | not compared |
| `search-97000205` | 97000205 | `join.late` | 25; 25 of 30 |
| `leaving_in_the_middle_of_a_key` | 208122, 208123 | `recovery.key_sent` | 1; 1 of 30 |
| `relay_misses_its_own_viewers` | 200521 | `recovery.gap` | 1; 1 of 30 |
| `dead_relays_spend_the_dial_budget` | 8202881 | `recovery.key_sent` | 3; 1 of 20 |

About a dozen saved scenarios were not played to their end, so there may be more. We know something of three causes:

- In `rough-day` a viewer on a weak link changes its feeder 9 ms after its second seat, and stays counted at the old one, which is cut off 0.7 s later. That is the known issue `left-out`, which `small-fleet-full` showed with no cure but the keys' pace. A quicker change of feeder (`is_silent_beside`) may make it likelier.
- In `thin-uplinks` two viewers' keys take over 3 s at a relay that its CPU limits, and they are members up to 180 ms late. That seed held before 2aba27be, which keeps a silent relay's seat during a key.
- In `silent_spare_is_dialed_first` a far viewer has a gap of 810 ms. No fresh seed has a gap without the cures, so it may well be theirs.

Four stayed red with every cure switched off, and their causes are mended. The viewer put keys off for 150 ms after every drop, which it now does only with part of a key in hand (`redirected_back…`, and `dead_relays…` on seed 8202883).
And a long playout delay made viewers patient, as only a dense lecture's should be (`joiner_makes_do…`, `search-97000205`). Those four have not been played with the cures since.

We added all the cures before we played the saved scenarios, so no failure could be laid to one of them. Bring them back one at a time, with `played` after each.

## Lanes, which lost

[This patch](crowd-lanes.patch), on d45e80c5, has the changes above and also lets viewers behind one bottleneck take turns at it. A relay finds them with no word of addresses:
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

## What is next

First the cures, as above. Then:

1. **The collapse.** A relay that finds its link full must keep a seat for whoever had one, and forget a figure that passed within seconds. A standby whose own card queues must not stand for election.
2. **One decision for failover.** `Link` still has its fields. The decision should be a pure function from symptoms to one diagnosis, which names the only step allowed:

   | symptoms | diagnosis | step |
   |---|---|---|
   | no relay is heard, or all answer late | its own side | say little, and probe by WebSocket |
   | the feeder and a spare both lack newer frames | upstream | wait |
   | the feeder is silent, and frames are in hand | a hiccup | sound the spares |
   | the same, and the frames will run out | the relay | ask the spare that answered last |
   | the feeder asks it to leave | a move | ask one relay at a time |

   The patch's `Blackout`, `Restraint` and `FeederChoice` are those rows, scattered. A spare's answer should name its newest frame, so that the second row needs no request. Move them with no change of behaviour first, which identical records can prove.
3. **Lanes,** with a rate that holds while outsiders fill the queue, and each seat told its share. Only they can take the building's last freezes away, or make it live 4.5 s after a long outage.
4. **Far viewers after a blink** need 2.4 to 3.2 s, since each of nine spine steps waits a round trip. A key would take about 1.3 s, but is not owed to one who is under 3 s behind.
5. **Late members.** Keys begin 2.1 s after the loss, and wait longest at the relay that took the most viewers. It should send those at the end of its line elsewhere.
