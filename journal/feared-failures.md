# The three feared failures

These figures are from before version 0.3.0, whose [versions of each capture](versions.md) and [spare parents](spare-parent.md) change the bytes and the
messages. `tests/feared` still asserts the limits.

Each is a scenario in `scenarios/`, asserted in `tests/feared`. The figures are from `holdfast sim` at commit 8af94c7, seeds 1 to 3, with the lecture's
stream and mix of links. All ten checks held in every run.

## A viewer with a 2-second backlog (`backlog.json`)

The fear: one slow viewer pins the common frame, so anchors grow and everyone pays. 100 viewers watch for 45 s beside 40 others, which are stalled for 2 s
(*silent*), or gain 2 s of delay on the downlink (*slow*). A succession is a new silent one every 0.7 s for 12 s, or a new slow one every second for 11 s.
Each row keeps only some of the file's events, and is compared with the same seed with none.

| events | anchors in a run | largest anchor, bytes | the 100 others' bytes, worst link class | oldest common frame, ms | the others' worst net gap, ms |
|---|---|---|---|---|---|
| none | 0 | | | 1,481 | 177 |
| one silent | 0 | | +0.0% | 1,793 | 177 |
| one slow | 0 | | +0.1% | 1,481 | 177 |
| a succession of silent ones | 2 | 162 | +0.0% | 2,244 | 177 |
| a succession of slow ones | 0 | | +0.3% | 1,576 | 177 |
| all four | 2 | 162 | +0.2% | 2,238 | 177 |

The limit is +10%. The laggards do hold the common frame back, by up to 0.8 s more, but that costs nothing, because ordinary frames predict from the
spine and not from the common frame. A laggard replays the spine on its own link. The only anchors were the free ones, on a still screen.

## A join storm (`join-storm.json`)

100 viewers watch, and 500 more join in 10 s, through 10 relays.

| figure | limit | seeds 1, 2, 3 |
|---|---|---|
| key frames from the start of the storm | 6 | 5, 5, 5 |
| key bytes sent to members | | 0, 0, 0 |
| join, median, ms | | 329, 325, 326 |
| join, p99, ms | | 897, 807, 880 |
| join, worst, ms | about 3,000 | 1,136, 1,221, 1,105 |

The keys came about 2.34 s apart. Hardly anyone waits for one: a joiner is sent the cached key at once and replays the spine from there.

## A flood of confirmations, and false common frames (`report-storm.json`)

3,000 viewers on 40 relays confirm 30 frames a second each. Within 3 s, one relay is restarted in 250 ms, two are paused (1 s and 4 s), and four are cut
off one way (outward and inward, dropped and held).

| figure | limit | seeds 1, 2, 3 |
|---|---|---|
| confirmations heard by relays, busiest second | | 116,254, 115,380, 114,493 |
| reports heard by the encoder, busiest second | 400 | 400, 400, 400 |
| reports a second, mean | | 376, 376, 376 |
| frames declared common | | 54, 52, 56 |
| of those, not confirmed by some counted member | 0 | 0, 0, 0 |
| oldest common frame, ms | 4,000 | 2,095, 1,811, 1,833 |

The steady rate is 90,000 confirmations a second. The peak is higher, since a viewer that takes a new seat confirms its holdings again. A relay
reports every 105 ms, so no second holds more than 10 from each. The limit is met with nothing to spare at 40 relays, and by construction rather than
by luck. The encoder also hears receipts and vacancies, which say nothing of holdings; check 10 bounds all of them together at 60 a second from each relay.
