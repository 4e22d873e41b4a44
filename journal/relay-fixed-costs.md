# The relay's fixed costs

## Sound that rides

A viewer answers a batch at its last frame, before it has read the sound behind that. So it told of that sound only with the next batch, and the relay had sent it again by then. The relay now waits 45 ms longer.
These are `sim`, with 200 viewers of the lecture's links on four relays, and a real lecture's sizes. Sound rode at any number of seats.

| | sends for a viewer-second | of which sound alone |
|---|---|---|
| 0.7.0 | 38.6 | 16.2 |
| 50 ms in hand, in place of 120 | 34.2 | 11.8 |
| and the longer wait | 31.9 | 9.5 |
| and sound before a small batch, in place of behind it | 31.8 | |
| **80 ms in hand, the longer wait, and neither behind a queue** | 32.9 | |

Nearly all that is left goes to the fifth of the viewers whose links are lossy or far, and have no time to wait.

| holes in sound a minute | seeds | before | with 50 ms and the wait | as built |
|---|---|---|---|---|
| `shared-lecture` | 20 | 0.196 | 0.219 | 0.214 |
| `outages`, at half its size | 20 | 0.78 | 0.87 | 0.81 |
| `relay-faults`, at a third | 8 | 0.030 | 0.035 | 0.023 |
| `thin-links` | 8 | 0.163 | 0.164 | not run |

Gaps, freezes and uneven time did not move.

**It rides only from 100 seats of a lecture on a thread.** Below that it would save under 0.5% of a core, and still make its holes. But we looked for a border for another reason.
Riding everywhere deals every saved run with sound anew, and `empty-voters` then kills a relay 14 ms before a viewer accepts its invitation, which [no viewer can resolve](conflicts.md#a-relay-that-is-lost-as-it-begins-to-count-a-viewer).
On 30 fresh seeds of that scenario 0.7.0 sent a needless key in 2, and the build with riding in 4. That scenario's relays have at most 50 seats, so **its miss is avoided, and not cured.** We chose the border once.
Without riding, and so below the border too, two other runs failed: keys came late behind thin uplinks (`OfOneSiteBehindThinUplinksStaysThere`), and takeovers made a surge (`SendsLittleMoreThanWhenCalm`). The surge is [a known issue](collapse.md#what-is-next). The deals did show two other bugs, which are fixed:

- An encoder that was cut off as it began sent its first relay a key that was 10 s old, and could then make no other for 2 s.
- A spare that lacked the old frames sent a key while the feeder's replay brought pictures. We first blamed a jump in the replay's estimate, and a cure for that changed nothing.

Two more changes move no run. A seat that gets batches knows until when no sound can be due, and is not visited before. Choosing the packets had been 6.4% of a full thread, since it worked out the link's terms anew for each of 32.

## Longer rounds

`bench/relay/side_by_side.py --count` gave a relay of 75 viewers 280 to 300 wake-ups a second, and one with an empty lecture 190 to 290. Sleeping was a tenth of the profile. But each wake-up also finds the caches cold, and in all costs about 60 µs.
These are `sim` with [rounds](relay-rounds-sim.patch), on eight seeds of 150 viewers of the lecture's links at two relays.

| rounds | wake-ups a second | worst gap, ms | uneven, % | delay p99, ms | first picture p50, ms |
|---|---|---|---|---|---|
| 4 ms, as in 0.7.0 | 301 | 95 | 0.211 | 431 | 363 |
| 8 ms | 156 | 95 | 0.256 | 434 | 378 |
| 8 ms, but 4 while a burst waits for its pacer | 195 | 95 | 0.235 | 428 | 369 |
| **that, and a far viewer's delay counts the longer wait** | 195 | 95 | 0.223 | 440 | 367 |
| 4 ms also while any frame is nearly late | 254 | 121 | 0.213 | 425 | 368 |
| the same with 12 ms | 259 | 118 | 0.216 | 420 | 366 |

So the price is about 9 ms of the far viewers' delay. We had hoped to wake only when some viewer needs it. But each relay has a dozen weak or far links, and one of them nearly always does.
Paced bursts are cheap to serve in time, since all viewers have them at once. On six seeds of `lecture-fifth.json` the worst gap was 126 ms with rounds of 4 ms and of 8.

A relay with 500 connections keeps 4 ms, since waking is under 3% of its profile. One with none has 16 ms, which is within what a parent waits for a receipt. It keeps 4 ms while it counts a child, has a second thread, or times a standby's trains.

## Not built

| idea | why not |
|---|---|
| Three frames in a batch while they are tiny | Sound would wait 100 ms, and a viewer would turn to its spare 33 ms later. The gain is a sixth of the sends. |
| No visit for a leaf | It is at most 2% of the profile, and it moves every run. |
| Dropping bare ACKs in the kernel, by their size | They are nearly half of what a relay reads. But a browser's probe after an outage is as small, and the holes in our own ACKs would hide its feedback. |
| No spare parent for an empty lecture | That is most of what relays say to each other. But an empty relay votes, and would then call for the standby whenever its own link to the leader broke. |
| Fewer receipts | They would fall from 33 to 20 a second. Old parents would probe for them, and a dense lecture's loans would come later. |
| Sealing straight into the socket's queue | Under 1%, by the profile. |

## Many lectures on several threads

Each lecture has a section on each thread that is awake, and its trunk writes to all of them in most rounds. With 20 lectures, 320 viewers and four threads, the first thread took 9.5% of a core and the others 4.1% to 4.9%.
A sixth of the first was those letters, each with a copy of 6 kB of frame headers, which is now shared. On three relays an empty lecture took about 0.5% of a core, so 100 trunks would take half of a thread, and they were not spread.
Seating a small class on one thread would save more. But seven of eight connections would then have their packets passed on, so it needs connection ids that can change.

## On an idle machine

74f3eda7 and 0.7.0 ran in turn, three times each, with their profiles and with viewers in real time, on an otherwise idle VM of 32 AMD EPYC cores. A star marks a run in which the VM waited long for its host.
`lecture.json` ran alone. The other rows ran at once on separate cores, beside MediaMTX for 0.7.0 and beside `door.py` for the new build.

| | 0.7.0 | now | ratio of medians | aim |
|---|---|---|---|---|
| `lecture.json`, µs a viewer-second | 1,047; 1,049; 1,218* | 1,036; 1,078*; 981 | 0.99 | 0.65 |
| its worst gap, ms | 132; 123; 122* | **157**; 129*; **157** | | no longer |
| its uneven time, % | 0.61; 0.62; 0.67* | 0.63; 0.67*; 0.64 | | |
| slides and sound on a full relay, µs a viewer-second | 444; 420; 471* | 426; 611*; 403 | 0.96 | 0.60 |
| its holes in sound a minute | 0.007; 0.007; 0.004* | 0.015; 0.141*; 0.007 | | |
| those of its 800 that were refused | 129; 120; 189* | 239; 353*; 140 | | |
| an empty lecture's relay, ms a second | 11.1; 12.2; 16.5* | 9.5; 12.0*; 8.8 | 0.78 | 0.35 |
| its wake-ups a second | 295; 290; 289* | 99; 99*; 96 | 0.34 | |
| 200 viewers of 3.27 Mbit/s, cores | 0.18; 0.17; 0.23* | 0.18; 0.23*; 0.20 | | |

The commands, in `bench/relay`, are `trial_figures.py scenarios/lecture.json` on seeds 7101 to 7103, and on seeds 1 to 3 `side_by_side.py --slides --viewers 800`,
`side_by_side.py --lectures 1 --seconds 55 --settled 38` and `relay_cost.py --source-mbps 3.27 --max-mbps 8 --viewers 200 --join-seconds 4 --seconds 26`.

**Every aim is missed, and the first two gains are within the runs' spread.** Smaller runs on a busy host had given 0.94 and 0.91. We had priced a wake-up at 60 µs, but 191 fewer saved the empty relay only 2.7 ms, or 14 µs each.
So no change can be given a gain of its own here. The profile is flat: half is the kernel, and no function has over 5%.

**The lecture's worst gap grew.** It passed 150 ms for 0.03% and 0.07% of the viewers in two runs, and for none on 0.7.0. Nobody froze, and every check held. The longer rounds are the first suspect, but the builds differ in much else.
The starred run of the new build's full relay also failed the check of recovery, and it refused more viewers on two seeds.

MediaMTX 1.17.1 took 1.9 to 2.1 of six cores for 200 readers with 3% loss, ten times the relay's CPU. But it fell 0.8 to 1.8 s behind, and [on one core it has done better](figures-of-0.7.0.md#beside-mediamtx), so a tenth flatters the relay.
`thread_scaling.py 1 8` gave no result in these runs, and we did not keep its errors.

[The rounds of 8 ms were taken out again](relay-sends.md#rounds).
