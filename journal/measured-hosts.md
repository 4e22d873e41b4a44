# Measuring a host before it is filled

## The problem

An idle relay took every host for a current server, so a rush overfilled one that was over 2.5 times as slow. Its figure then followed each reading, and readings depend on the screen, so its seats swung.
It forgot all at a restart. A link that stayed slow was jammed again every minute or two, and with many lectures each had a gauge that saw only its own bytes.

## The CPU

**A rehearsal.** At its start the relay seals 11,200 packets and sends them to itself over loopback, which takes about 15 ms of CPU. On a busy VM with 32 vCPUs a frame of 8 packets took 6.0 to 10.0 µs, with a median of 9.2,
while a relay with 500 viewers beside it measured a slowness of 2.1. So 4.4 µs would be a slowness of 1. The constant is 5, to err toward seats. **That is one calibration on one kind of host.**

It goes by CPU time. Wall time would also find a quota, but would take other servers that start beside it for the host's nature. It never counts as faster than usual, and threads beyond the usable cores count for nothing.

**Seats that stay.** These are from the model machine of `cpu_gauge_test.cpp`, through cycles of audience and content.

| rule | seats |
|---|---|
| follow the readings, with a dead band of a tenth | 290 to 388, and 220 to 375 on a host that wastes time on waking |
| **keep the gloomiest reading, and rise only when nine tenths full** | one figure, in the fourth lecture |

A still screen reads as slower than a film, so no dead band is wide enough. A low figure costs nothing until the relay is nearly full, and then it is measured at its best.
A step of over a half is taken for a neighbour, and holds only while it lasts. Ignoring all light loads overfilled a slow host with no rehearsal, by 41%, so a reading that is far off counts from 32 viewers on.

On a real relay that 500 viewers filled, the seats were then 512 to 551 from the 79th viewer on. That run had no rehearsed figure, and began at 1,126.

## The link

One gauge serves all of a host's lectures. Each try of a slow link that fails makes the next wait four times as long, so a figure is believed for about three times as long as it has been true. It is kept with the CPU's.

**The link is still not measured before it is first full.** None of these was built:

| way | why not |
|---|---|
| a burst to the parent | Check 10 allows 60 small messages a second upward. |
| a burst to another relay | That is often a LAN, and not the uplink or the provider's cap. A lone relay has none. |
| padding to those who already watch, each time that they double | It is the right path, and the one to try next. It must not harm a shared radio, nor take a building's uplink for the relay's. |

`EgressPace` and `FullQueue` still judge for themselves, since they steer senders within 50 ms, and `QueueGauge` and `LinkProver` are about the encoder's link.
