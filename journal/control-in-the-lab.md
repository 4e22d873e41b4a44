# Control in the lab

## The problem

`sim` gave every relay the whole timetable, and `trial` had a stand-in that only signed one bulletin. A scenario's `kill` of control was skipped, and a `wiped` disk was the same as a kept one.
So both said that a campus does without control, and neither had tried it. The encoders of a simulated campus also took each other's vote for a key, which those of a pool never do.

## What runs now

| | `sim` and `search` | `trial` |
|---|---|---|
| control | its roll and steering, called between the network's windows | `holdfast control`, with SQLite |
| a relay's side | `control/carriage`, which was moved out of the relay server | the relay itself |
| its calls | no packets; a call fails if a fault would drop or hold one | through a proxy with the same rule, which also gives out the switch's addresses |
| agents | one for each encoder, which reports | a stand-in that tells a pooled encoder its plans, and does not report, so a change of voters ends the slow way |

**The pool places nothing in either.** A scenario names each lecture's encoders and says when a killed one is back, so there is no spare host to choose. Real agents in `trial` would have restarted an encoder before its time.
Nothing in control had to be told so: a slot with nowhere to go stays where it is. Bookings are not refused either, since a scenario may ask for refusals at the door.

Packets for control's calls in `sim` were not built. A call takes a few milliseconds in each half second, and a bulletin of 150 lectures would have needed the model of TCP between servers.

## What it showed

| fault | cure |
|---|---|
| With control down, no lecture ended. Its class was never told, and kept its seats. | A relay ends it once the booked time is over, the source has gone, and control has been silent for a second. |
| A step of control's clock ended every lecture, for good. | Control never goes by a time that is ahead of all its hosts' clocks. |
| Classes that named one site were all put on its relays, since a booking is judged over the whole fleet. | Nearness counts only until a relay is half booked. |

These three came from reading the code with a scenario's faults in mind, and each has a test now.

Any two of the relay's three conditions can hold in mid-lecture. A relay that is cut off from control misses that a lecture was made longer; a wrong clock can meet a presenter's broken line.
All three can too, if that lecture's presenter drops out while the relay is still cut off. Its viewers are then told wrongly that it is over.

**A wrong guess.** The first rule for control's clock went both ways: if it was behind all hosts, it took the earliest of theirs. The search broke that within the hour, with two relays whose clocks had both stepped.
An end that comes late costs seats, and one that comes early cannot be undone, so the rule now only holds control back.

A simulated relay with a wiped disk first refused viewers as being of an unknown stream, which made their joins late. A real one answers 503, and the viewer tries the next at once. The model now closes the connection.

## The freezes of `campus.json`

A run before these changes was stopped at 106 of its 120 s. Its records had 7 gaps of 189 to 252 ms, of two kinds.

Five were joiners. The hold on a replay that yields to a key also held the step after the key, for up to 250 ms. That had been cured for the single lecture meanwhile.

Two were in one lecture, whose slide turned just as a relay paused. The one that was traced was a far viewer. Its spare sent 24 kB of the slide's 90, and waited a round trip of 120 ms for the first answer.
That limit is there because a viewer also turns to its spare when its own link is full. To measure both sides, 40 far viewers' relay was paused within 0.1 s of a slide, and `deep-queues.json` was given round trips of 100 to 140 ms.

| first window above 80 ms | freezes at the slide, 12 seeds | far deep queues | freezes in `dips.json` |
|---|---|---|---|
| 24 kB | 32 | check 5 broken on 12 of 40 seeds; worst gap of the first six 501 ms | 841 in 22 seeds |
| 120 kB | 2 | worst gap of those six 730 ms | 229 against 217 in six |
| 120 kB if the hello has no time from its feeder | 32, since the hello comes sooner | as before | as before |
| 120 kB if the feeder has been quiet for 100 ms (chosen) | 5 | 13 of 40; 501 ms | 835 in 22 seeds |

## The whole of `campus.json`

With control in it, seed 1 held eleven checks. It had one freeze, of 196 ms for a far viewer, and its longest raw gap was 341 ms. Neither was traced. Check 7 failed: 120 students were refused when under 7,000 of the fleet's seats were taken.

The first guesses were that viewers on reserves are counted twice, and that the default caps were too high. Runs of the first 27 s with each taken away had 129 and 121 refusals.
Control books the next hour's classes early, and a relay counts a lecture's seats at 8 Mbit/s until an encoder tells it the cap. A test of two lectures has the same refusals, and none once the relay takes the cap from the plan. The whole scenario has not been run with that cure.

## What a small lecture costs

`bench/control/lecture_cost.py` runs trials of lectures with five viewers, sound and two encoders, on three relays that keep records.
These are one run each, on a machine of 32 cores at a load of 60 to 90, before relays worked in rounds of 4 ms. [The last figure](many-lectures.md) was 4.1%, and the target is 3%.

| lectures | all three relays, of a core | for each one more | the busiest first thread |
|---|---|---|---|
| 1 | 11.1% | | 4.0% |
| 2 | 16.1% | 5.0% | 5.3% |
| 10 | 38.6% | 2.8% | 12.9% |
| 60 | 90.2% | 1.0% | 22.3% |

The first lectures pay for the wake-ups that later ones share. The run of 60 had 1,141 violations and 266 freezes, which were not traced, and the others had none. So its figures may be too low.

The profile of ten lectures is flat: a third is the kernel, and no function has over 3%. That of a simulated campus showed one waste. A trunk copied its whole sound track, 32 allocations, and a deque of headers to each section 50 times a second.
Those two functions were 5% of the profile, before their allocations. It now sends only the new sound, and a simulation gives the same report as before.

## A simulation on a busy machine

Its threads meet after every window, so each that loses its core holds up the rest. At a load of 60, `campus.json` on four threads did 106 s in 45 minutes.
Spinning for 0.2 ms in place of yielding did not help: 11.1 s against 8.3 for a small campus, side by side.
