# The lecture on real hosts

## The questions

0.7.0 failed a check of `scenarios/lecture.json` in three runs of three on 71 virtual machines, and a viewer cost its relay four times as much there as on one machine. One machine cannot say why, since loopback has no card and nobody takes its CPU.

1. Where do a relay's 4.4 ms for a viewer's second go on such a host?
2. Which checks fail for viewers whose own host kept up, and by what chain of events?
3. After the cures: does the lecture hold, and what does it cost beside 0.7.0 on the same hosts?

Each of the 40 relays needs its own host, or the answer to the second question is another. So the smallest fleet is one encoder's host, 40 of two cores for relays, and about 30 of three for viewers.

## The rule for hosts that fell behind

It was fixed before any run, and is `bench/fleet/excuses.py`. A lateness of under 100 ms cannot alone make a gap of 250, so it excuses nothing.

## The campus

A campus of 100 lectures collapsed twice on 26 hosts, with no fault. Since then the standbys take turns at their link trials, which could not be tried in `sim`. Does it still collapse, and what do 200 encoders' links to their relays cost?
The hosts' tunnels carry about 250 Mbit/s, so 10,000 viewers at a real lecture's size need 39 relays (`bench/fleet/small_relays.py`), and as many hosts for viewers.
