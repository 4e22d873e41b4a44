# Many lectures on one fleet

## The problem

A fleet carried one lecture. Three lectures took three fleets, and each promised the same link to its own class. A campus runs 50 to 200 at once, most of them small.

## What was chosen

A host is one relay in the tree of each lecture that it carries. The relay core stays a thing of one lecture, and `core/host` holds one for each. They share only what is scarce: the ledger
of seats, the link, the thread and the drain. No core learns that there are others, so one lecture's frames cannot reach another's viewers unless a connection is filed wrongly, which check 2 now sees.

The steps, each of which kept every scenario running:

1. `Relay::Core` was split into a trunk and a section, and the viewers' connections into a door, attendance and turns. Nine saved fault scenarios gave records that were equal byte for byte.
2. The host took over the drain, of which the relay server and the simulator each had a copy. They differed: the server looked every 250 ms, and the simulator after every packet. Both now look every 50 ms.
3. Scenarios, records and the checker learnt of lectures.
4. Real relays got `[streams.NAME]`, and `trial` plays lectures through it.

## Decisions

**The link.** Each lecture's egress bucket assumed 97% of the link. Three ways were thought through, and only the last was built.

| way | what is wrong with it |
|---|---|
| one bucket for all | Whichever lecture is polled first empties it, so the lowest id starves the rest. |
| a fixed part for each | A class of five on a busy host gets about 40 Mbit/s, so a join key of 720 kB takes 150 ms while the link is idle. |
| a sure part, and borrowing from one shared bucket | Both buckets can be full at once, so a burst is 40 ms of the link and not 20. That fits its queue of 50 ms. |

In the unit test, a greedy lecture that always looks first gets 69 of 100 Mbit/s beside one with a part of 30%, and 98 alone. No scenario has yet filled a link with several lectures.

**A home relay that does not carry the lecture.** The simulator could have given viewers only the carriers, as `/join` does for a page. But it charges nothing for `/join`, and a scenario says that a viewer asks its home
first, so that would have been a free redirect. The viewer dials its home, and is refused with `kElsewhere` and offers. It must then forget that relay: the contact book never forgot a home, and would have kept it as a spare.

**The end.** The end of a source was already told in notices, but it is no end of a lecture: a presenter may come back. So the host answers with a refusal of its own kind, `kEnded`, one second later. It answers each
later message in the same way, which repeats the word on a lossy link with no timer.

**What is owed at the end.** Cutting the run at the lecture's end would have left the last 240 ms unjudged, and any unsafe frame after it too. So the run goes on, and a viewer's watch lasts until the last capture would have
been shown at the delay of its last picture.

**The checker** runs once for each lecture on a slice of the records, so its twelve checks did not change. Occupancy, `min_admitted`, the figures and check 11's shortage are summed afterwards. A packet of sound that the
lecture's own encoders never sent used to pass as concealment. It is now looked up among the other lectures' checksums.

**Which stream a request is for.** A platform's token may leave its stream out. Had `?stream=` chosen the router, such a token would have opened every course. So a ticket decides alone.

**A stream inherits nothing from `[encoder]`,** or a second hall would silently show the first one's camera.

## Figures

Seed 1 of each. The cap is 3.2 Mbit/s unless the row says otherwise.

| run | a seat's reserve | result |
|---|---|---|
| `campus-small.json` in `sim`: 30 lectures, 2,400 viewers | 1.45 times the cap | All twelve checks hold. The longest gap is 95 ms, and the slowest join 1,454 ms. |
| `campus.json` in `sim`: 150 lectures, 12,000 viewers | 1.45 | Check 12 fails. 210 viewers froze for up to 3 s when relay 4 was paused. The other checks hold. |
| `campus.json` again, before the fleet had one map | 1.25 | Check 12 fails once: one far viewer had a gap of 888 ms in that pause. The next longest is 200 ms, and the other checks hold. |
| `campus-small.json` again, with the map and the default cap | 1.25 | All twelve checks hold, with no freeze. The longest gap is 177 ms. |
| `cases/three-lectures.json` in `trial` | 1.25 | All twelve checks hold. |

`campus.json` takes about 35 minutes of CPU, and `campus-small.json` 6.

With a reserve of 1.45, five relays of 10 Gbit/s seat about 10,500, for 10,000 viewers. A viewer can move only to its own lecture's relays, and most lectures have three. So a lecture's other two were probably full
while the fleet was not. That was not traced, but the freezes went when the reserve fell to 1.25. Reserve relays, which attach when asked, would close the gap for a fuller fleet.

The one gap that is left was not traced either. Twelve lectures of 20 far viewers each, with the same pause, did not show it on three seeds, with the map.

One more lecture of five viewers costs its relays 4.1% of a core in all, against a target of 3%. Two trials of 40 s on six relays, with 2 and with 12 such lectures, took 10.5 and 27.1 s of relay CPU.
The machine was a heavily loaded VM, and nothing has been tuned.

## What moved

The lecture's id adds 8 bytes to each datagram between servers, and that moved three saved seeds of the simulator's tests. For one of them, `lossy_relay_in_a_full_fleet`, 0.5.0 leaves a viewer stuck
on 11 of 50 seeds and the new code on 13.

## Left for later

Workers. A section reads the stream through a `const Stream&` and is called only by its trunk, but it still shares the trunk's `Admission`, and the cut frames' parity cache is mutable.
