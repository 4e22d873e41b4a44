# One capacity, and who gets a seat

## The problem

Version 0.2.0 decided admission in six places, and broke the fifth promise in five ways. The runs on real processes are of
`bench/overload/overload.py`, one each, on VMs with 8 vCPUs. The figures are medians from 10 s after the trouble began.
[docs/capacity.md](../docs/capacity.md) has the same runs today.

| case | at ee2a1f2 |
|---|---|
| 600 ask, default settings, a link of 1 Gbit/s | all admitted; 1.2 frames a second at 2,506 ms |
| `max_viewers = 1500`, and the content gets four times heavier | all admitted; 4.2 frames a second, and checks 4, 5 and 8 fail |
| `max_viewers = 1500`, 2,000 ask, the stream at its cap | 836 admitted; 28.3 frames a second at 315 ms |
| a busy neighbour, and an idle second relay | nobody moves; 18.9 frames a second at 389 ms |
| a busy neighbour, and no room | 14.3 frames a second at 412 ms |
| `full-pause.json` | newcomers take the paused relay's seats |

Now `capacity_of()` gives the seats and the limit, and `decide()` gives the answer. Both are pure.

## What parity costs

The old guess was 1.15 bytes sent for each byte of the stream. In `sim`, with the stream at its cap of 8 Mbit/s, a viewer is sent 8.2 Mbit/s
on the wired link, 8.5 at home, 10.0 at 5 to 8% loss, and 10.5 when it is also far away. Packet headers add 6%, so the worst is 1.39.

A link that is exactly full is still too slow, because each frame is due at everyone at once. These are lossy viewers on 500 Mbit/s, at the cap:

| viewers | 30, on ten times the link | 30 | 36 | 42 | 48 | 54, the old count |
|---|---|---|---|---|---|---|
| least frames a second | 28.6 | 28.6 | 27.4 | 27.3 | 24.9 | 13.9 |
| median delay, ms | 228 | 242 | 253 | 279 | 341 | 440 |

We fill 80%, which is 35 here. `egress-full.json` then gives 28.6 to 29.3 frames a second at about 200 ms. Measuring each audience's real
overhead would seat a quarter more on clean links, but loss can rise after the seats are given, and nobody is evicted.

## The default link

Reading the network card's speed was the first idea. A cloud VM's card reported -1, and a tunnel on a test host reported 10,000.
So the card can only lower the default of 1,000. That makes the default relay small, 71 seats, and the log says what to set.

## The CPU: one number in place of a Kalman filter

The filter learned three costs, because an early guess at their proportions had been wrong by a factor of six. Measured again, 250 µs a
viewer, 0.8 ns a byte and 800 µs a handshake predict the load within about a quarter, from a still screen to the cap and from 150 to 1,000 viewers. So the
proportions are now fixed, with the byte rounded up to 1 ns, and only the machine's slowness is measured. The gauge went from 255 lines to about 130.

- The median of five readings ignores a stall of the host, and sees a neighbour within a second.
- A plain median let a machine three times slower admit 1.13 cores' worth in a rush, since the idle readings outvoted the first loaded ones. Each
  reading now weighs as the square of its work; with the work itself, a rush after an idle start still took 1.02 cores.
- An idle relay's own upkeep read as a slowness of 1.4, which cost 30% of the seats at the start. It is now a term of the model.
- A flat allowance for wake-ups at light load was tried and dropped. It hid a slow machine while the screen was still. But with none, a model host that
  wastes a tenth of its spare time offered 178 seats of its 425, and a fast one filled 26% of a core. So the gauge allows for the waste that it has measured in its calmest
  sample, less that sample's own work. The model hosts, at three speeds with 2% or 10% of waste, now fill 0.51 to 0.96 of a core at the cap.
- The first guess is divided by the number of threads. A model host that is three times slower, and whose four threads only double its speed, then admits 1.10 cores'
  worth in a rush. Counting a fifth of the work as serial cured that, but real threads give 3.4 to 3.9 times, so it would start them 30% short. It was not kept.

Additive increase on the loop's lateness alone was not built. It cannot know what a still screen will cost once a video begins.

What is lost: a host on which bytes are unusually dear is found out only when they come. It then moves viewers or thins the stream.

## When capacity falls

Moving is the drain's mechanism, for the newest seats. It starts a tenth over capacity, since the gauge wavers by that much.

Thinning first reacted to one sample over 90%. A relay that was barely over went to 7.5 frames a second on a single burst, and stayed there. It now
needs 400 ms over 95%. Then the frame rate fell as planned, but the delay stayed at 336 ms: the player took each frame left out for a late one, and
lengthened its buffer. With that rule gone it is 267 to 295 ms. **That is live, but not much better than the 412 ms of doing nothing.** With
two neighbours, an earlier build kept 715 viewers at about 700 ms and failed checks 4 and 5: the spine and the groups' heads alone were too much.

## Seats for those who were watching

A displaced viewer keeps a connection while it waits, and its hellos are its place in the queue, however long its `retry_ms`. The claims are
summed over the fleet, and each relay holds a share. That alone was not enough. We ran 500 random full fleets of 1 to 8 relays, with up to three
overlapping faults that often hit every relay, and eager newcomers, and took each further rule out in turn:

| rule taken out | runs that fail check 11 |
|---|---|
| none | 12 |
| a relay that returns holds as many seats as the fleet is missing | 72 |
| a relay that is out of touch gives away only the seats that it knew were free | 55 |
| after a long pause, seats must be heard afresh (queued messages kept dead ones alive) | 34 |
| claims do not age while the relay hears no viewer at all | 22 |
| a relay that has just started believes a viewer whose epoch it does not know | 20 |
| when every server has restarted, newcomers wait while watchers keep arriving | 14 |
| a relay's share follows the seats that it had when the fleet was counted | 13 |
| seats that came free since that count are held | 12, so it was deleted |
| a viewer is not redirected a third time in a nearly full fleet | 12, so it was deleted |

Each rule that stayed has a test in `tests/sim/seats_test.cpp` that failed without it.

The fault search then found needless refusals. While the tree was mending, the root's sum had for a moment counted 32 viewers as 476, and
relays held seats for them all. The root now remembers only an audience that it saw while the number of relays stood still.

Two simpler designs were rejected on paper. Holding the audience's recent peak everywhere fails, because each newcomer fills the gap that it measures.
Holding all of a restarted relay's seats refuses newcomers for whom there is room. One was tried and failed: subtracting a relay's own old
claims from the fleet's sum doubled the failures, since the sum is often newer than the relay thinks.

## What is not covered

- On 600 fresh seeds of those fleets, 12 still failed check 11, by one to three viewers. In most, the encoder and relays were down together. In the
  rest a viewer with a long retry, or a far one, lost the last seat.
- A relay could not see that its link carried less than `egress_mbps`. [It now can](slow-relay-link.md), if a queue shows.
- `one-relay.json` now states a cap of 3.2 Mbit/s. On real processes it needs a core no more than a tenth slower than the gauge's first guess.
