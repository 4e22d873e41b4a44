# Batches and rounds

The aim was half of 0.5.0's relay CPU on `one-relay.json`, and 0.55 on `lecture.json`, with nothing else worse. [Counting events](relay-cost.md#counting-events) had shown that cost follows
batches and wake-ups, and not bytes.

## The roofline

A program that only seals, sends, receives and opens a viewer's packets took 575 to 642 µs for a viewer-second over loopback, on a busy Zen 5 where the relay took 775 to 974. With two frames in each
batch it took 358 to 386, which is about 0.37 of 0.5.0. io_uring, AF_XDP in copy mode and connected sockets gained nothing. A relay also cost 63 ms a second whatever its audience, which is over half of a relay of 60 viewers.

## One batch for two frames

Every second frame is a leaf, and the next frame does not wait for its confirmation. So the leaf waits for that frame, and so do routine notices and any sound that has the time. The kernel takes a batch as one only if
its packets have one size, so the narrower frame is padded by up to 600 bytes in all. The core does that and not QUIC, so that `sim` counts the bytes: 0.9% more.

These counts are from `sim`, with 150 viewers of the lecture on three relays.

| for a viewer-second | without | with |
|---|---|---|
| bursts | 44.0 | 25.5, of which 1.9 are too uneven to pad |
| notices that leave alone | 6.2 | 1.7 |
| probes | 2.3 | 2.4 |
| sound that leaves alone | 24.9 | 17.6 |
| feedback | 25.9 | 25.3 |

In a trial of 200 viewers, batches fell from 56 to 29. **Bare ACKs fell only from 35 to 26,** where the guess was nearly none. The simulated viewers acknowledge every tenth packet and each hole, and a batch has about 14 packets.

### Who gets them

`repair/room.h` asks for a second at the full rate, on a link under 80 ms that has proved three times the stream's speed. A smoothed queue of 15 ms ends it, counting the wait for the relay's own link. So does a cut of the rate,
or more loss at the end of long bursts than at their start. These are five seeds of `shared-lecture`:

| design | worst gap, ms | uneven, % |
|---|---|---|
| no batches | 113, 95, 106, 119, 130 | 1.27, 1.49, 1.42, 1.24, 1.57 |
| bursts of 40 pieces for any frame | 136, 147, 170, 172, 144 | 1.40, 1.77, 1.59, 1.37, 1.77 |
| that, ending at a queue of 10 ms, which costs the lecture 5 more bursts a second | 149, 131, 114, 113, 124 | 1.35, 1.63, 1.46, 1.24, 1.69 |
| **a batch holds all that is owed or there is none, and each lapse doubles the rest** | 95, 95, 95, 161, 99 | 1.27, 1.56, 1.44, 1.26, 1.58 |

A shared link looks empty while the screen is still, so no test of its queue is in time for the next slide. Slides are rare, so pacing them as before costs little. `shared-radios` stayed within its old range with the last design,
and `thin-links` did even with the first.

### What went wrong

- **Needless second seats.** A viewer asked its spare after 100 ms of silence, and batches come 67 ms apart. In `slow-fleet` that more than doubled the admissions before any fault. A keep-alive between the batches would undo the gain,
  so such a viewer waits 130 ms. The price is in `relay-faults` with sound, on three seeds: the worst gaps stayed at 113 to 131 ms, but uneven time rose from 0.19-0.21% to 0.20-0.31%, and holes in the sound from 0.01 a minute to 0.02-0.07.
- **A full link.** With the stream at its cap and a playout of 64 ms, the median delay rose by 3 ms. Counting the wait for the relay's link did not cure that. Asking for three times the stream's speed did.
- **A smaller reserve for sound.** With 80 ms in place of 120, lone sounds fell to 10-12 a second. But one seed of `relay-faults` had 0.22 holes a minute, so it was not kept.
- **Fewer repeats of a confirmation** on links under 50 ms saved 2.4 of 25 feedback messages, and weak links were a little less even. It was not kept.

### Browsers

The page says how many pieces it takes at once, since Firefox queues only 10 datagrams. Each browser watched a noisy 540p clip for 30 s with `bench/browser/gaps.mjs flips`. Chromium got 11 or 12 batches a second of over 10 kB, and
its longest gap was 41 ms. Firefox got none that long, and its gap was 44 ms. So a Firefox viewer gains only while two frames fit 8 pieces. Simulated viewers are all like Chromium.

## Rounds

A relay of 60 viewers woke 900 times a second. Now input waits up to 5 ms while it keeps coming, and deadlines up to 2 ms. These ran at once, with three relays of 60, at a load of 60 on 32 cores:

| input waits | deadlines wait | huge pages | wake-ups a second | CPU against 0.5.0 |
|---|---|---|---|---|
| 4 ms | 1 ms | no | 457 | 0.84 |
| 4 ms | 1 ms | yes | 449 | 0.81 |
| 6 ms | 2 ms | yes | 351 | 0.78 |
| 6 ms | 4 ms | yes | 247 | 0.71 |

The last was not taken, since a sender lets one burst go in each round, and that would hold links between servers to 19 Mbit/s. A pacer that makes up for a late round would allow it.

## What each change gains

`bench/relay/side_by_side.py --relays 2 --viewers 100 --seconds 20` ran the builds at once, on three seeds, at a load of about 35. Such small relays are mostly fixed cost.

| build | CPU against 0.5.0 | with the start and the joins |
|---|---|---|
| batches, on a tree that had cost 4% more than 0.5.0 | 0.95, 0.96, 0.92 | 0.99, 0.99, 0.97 |
| and rounds, huge pages and a sender that touches less memory | 0.75, 0.74, 0.75 | 0.81, 0.79, 0.79 |
| and PGO with LTO, on 48 files | 0.69, 0.67, 0.68 | 0.76, 0.73, 0.73 |

LTO alone gained nothing. Batches alone gave 0.87 on one relay of 200. The sender's changes were not measured alone. 0.5.0's package had huge pages, though its trials did not.
`perf` adds about 15% to the relay that it watches, which at first hid the whole gain.

`tools/train.sh` makes such a build, of seven whole libraries and without LTO. It has been run, but its own gain has not been measured.

## At full size

These are `holdfast trial` with seeds 4611 to 4613, in turn, on an otherwise idle VM with 32 vCPUs of AMD EPYC. The new build is 5e9b5fee, without PGO. **Every aim is missed, and smoothness paid a little.**

| `lecture.json` | 0.5.0 | 5e9b5fee |
|---|---|---|
| CPU for a viewer-second, µs | 1,748, 1,935, 1,929 | 1,273, 1,243, 1,210 |
| checks that hold | 12, 12, 12 | 12, 12, 12 |
| worst gap, ms | 122, 194, 134 | **200, 156, 243** |
| gap p99.9, ms | 56, 57, 54 | **68, 65, 64** |
| freezes | 0, 1, 0 | 0, 0, 1 |
| uneven, % | 0.64, 0.66, 0.62 | **0.88, 0.80, 0.80** |
| delay p99, ms | 413, 413, 424 | 423, 416, **431** |
| lowest frame rate | 29.6, 29.6, 29.7 | **29.4, 29.4,** 29.7 |
| first picture p50, ms | 440, 439, 442 | **478, 480, 479** |
| first picture p99, ms | 1,010, 1,021, 992 | 998, 1,024, 993 |
| bytes | 1.684, 1.685, 1.686 | 1.699, 1.699, 1.701 |

| `one-relay.json` | 0.5.0 | 5e9b5fee |
|---|---|---|
| CPU for a viewer-second, µs | 756, 910, 777 | 596, 610, 540 |
| admitted in the end, of 1,000 | 907, 698, 819 | 1,000, 999, 1,000 |
| refused at some time, which fails check 7 | 95, 334, 258 | 172, 325, 138 |
| worst gap, ms | 119, 105, 146 | **209, 194, 236** |
| freezes | 0, 0, 0 | **0, 1, 1** |

The VM's host held up 0.5.0's second and third runs, for 45 and 23 s of CPU time. Against its first run alone, the lecture takes 0.69 to 0.73, and one relay 0.71 to 0.79.
Which change costs the smoothness was not told apart. The guess is that the wait for input slows the joins, and that a batch's later turn to a spare makes the worst gaps.

When 2,600 asked one thread within 14 s, it seated 858 against 759, in one run, and served them within the checks. That is 1.13 times, where the aim was 1.8. Its core was only 0.38 busy,
so admission's own costs, which were not fitted again, now hold the seats back more than the sending does.

## Not built

- **Larger packets.** A probe gave 5% to 8% without batches, and about 3% at the floor with them. A viewer joins pieces from two relays, so both would have to cut a frame alike, or it would need two layouts.
- **ACK_FREQUENCY.** Chromium does not take the frame.

[What really cost the smoothness](relay-rounds.md) was found later, and the rounds and the profile have changed since.
