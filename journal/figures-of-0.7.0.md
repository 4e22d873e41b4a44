# More figures of 0.7.0

The manual gives the figures that an operator or a buyer decides by. These are the other runs of the same release. [Performance](../docs/performance.md#how-to-read-the-figures) defines the figures and the method,
and [the baseline](baseline.md#what-the-manuals-tables-measured) names the commits.

## The lecture beside 0.5.0

Release 0.5.0 ran seeds 4811 to 4813 in turn with [the manual's three trials](../docs/performance.md#the-lecture).

| figure | 0.5.0 |
|---|---|
| checks that hold | 12, 12, 12 |
| worst gap, ms | 123, 104, 138 |
| freezes | 0, 0, 0 |
| uneven | 0.56%, 0.57%, 0.61% |
| delay p99, ms | 415, 431, 419 |
| age p99, ms | 435, 451, 439 |
| first picture p99, ms | 982, 973, 998 |
| lowest frame rate of any viewer | 29.7, 29.7, 29.7 |
| bytes | 1.68, 1.69, 1.69 |
| GB between servers | 2.57, 2.54, 2.55 |
| relay CPU for a viewer-second, ms | 1.89, 1.81, 1.84 |

Each row of this table is one `trial` of `rough-day` with seed 4811, on the same idle VM.

| release | worst raw gap, ms | freezes | delay p99, ms | lowest fps | relay CPU for a viewer-second, ms | checks that failed |
|---|---|---|---|---|---|---|
| 0.7.0 | 112 | 0 | 406 | 29.7 | 1.07 | none |
| 0.5.0 | 128 | 0 | 404 | 29.8 | 1.84 | 4, once |

## The lecture by link

This is the lecture in `sim`, with seeds 201 and 202, by the viewers' links. The `far` viewers are 100 to 140 ms from their relays, and lose 8% of their packets each way.

| viewers | worst gap, ms | freezes | uneven | delay p50, ms | age p99, ms | lowest fps | bytes | first picture p99, ms |
|---|---|---|---|---|---|---|---|---|
| wired | 53 | 0 | 0.0% | 242 | 276 | 30.0 | 1.60 | 514 |
| campus | 106 | 0 | 0.0% | 240 | 274 | 30.0 | 1.63 | 568 |
| campus_weak | 133 | 0 | 0.3% | 238 | 290 | 30.0 | 1.86 | 981 |
| home | 95 | 0 | 0.0% | 240 | 275 | 30.0 | 1.68 | 746 |
| home_weak | 95 | 0 | 0.7% | 239 | 328 | 30.0 | 1.97 | 1,092 |
| far | 148 | 0 | 1.8% | 361 | 1,231 | 29.7 | 2.21 | 1,596 |
| all | 148 | 0 | 0.1% | 240 | 425 | 29.7 | 1.70 | 1,040 |

## Other delays

These rows complete [the manual's table](../docs/performance.md#what-the-delay-buys).

| scenario | `playout_ms` | delay p50, ms | worst gap, ms | worst raw gap, ms | freezes | uneven | holes a minute | the same on the worst link | skew p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `lecture-fifth` | 120 | 121 | 173 | 173 | 0 | 1.7% | 0.121 | 0.90 | 50 |
| `lecture-fifth` | 200 | 200 | 114 | 95 | 0 | 0.3% | 0.020 | 0.05 | 50 |
| `lecture-fifth` | 300 | 300 | 106 | 106 | 0 | 0.0% | 0.047 | 0.11 | 50 |
| `lecture-fifth` | 400 | 400 | 122 | 95 | 0 | 0.0% | 0.046 | 0.12 | 50 |
| `rough-day` | 120 | 121 | 211 | 211 | 4 | 2.1% | 1.161 | 2.11 | 50 |
| `rough-day` | 200 | 200 | 105 | 109 | 0 | 0.4% | 0.203 | 0.45 | 50 |
| `rough-day` | 300 | 300 | 113 | 113 | 0 | 0.0% | 0.001 | 0.00 | 50 |
| `rough-day` | 400 | 400 | 95 | 95 | 0 | 0.0% | 0.001 | 0.00 | 50 |

## Faults with no spare

Some faults have no spare. `faults.json` kills the only encoder and cuts off a whole site, besides failing relays. In `full-house.json`, 4,000 viewers want 3,200 seats and a full relay dies, so its viewers must
wait for it to return. `long-lecture.json` runs for 75 minutes, with viewers coming and going. Check 5 covers the gaps that no long fault touches. These runs are from `sim`, with seed 201.
In `faults`, one return came too late, which fails check 6.

| scenario | worst gap under check 5, ms | gap at a relay's death p50, ms | gap at a relay's death p99, ms | worst raw gap, ms | freezes |
|---|---|---|---|---|---|
| `faults` | 353 | 37 | 95 | 859 | 3,063 |
| `full-house` | 204 | 16,712 | 19,347 | 19,347 | 80 |
| `long-lecture` | 120 | - | - | 96 | 44 |

## One far viewer

In `cases/one-far-viewer.json`, 20 campus viewers watch fast scrolling with one who is 180 ms away. That viewer's link does not change what the others get.

| viewers | worst gap, ms | mean fps | delay p50, ms | bytes |
|---|---|---|---|---|
| the others, without the far viewer | 80 | 30.1 | 240 | 2.90 |
| the others, with it | 82 | 30.1 | 240 | 2.91 |
| *the far viewer* | 140 | 29.5 | 639 | 3.02 |

## WebSocket

A viewer whose UDP is blocked falls back to WebSocket. TCP holds up everything behind a lost packet, so the player waits longer. `websocket.json` has 12 such viewers for each round trip and loss,
over a model of TCP with BBR. The scenario judges these links for correct pictures only.

| viewers | worst gap, ms | freezes | delay p50, ms | lowest fps | first picture p99, ms |
|---|---|---|---|---|---|
| 20 ms, 0.5% | 62 | 0 | 372 | 30.0 | 886 |
| 20 ms, 1% | 76 | 0 | 372 | 30.0 | 1,086 |
| 20 ms, 2% | 95 | 0 | 371 | 30.0 | 1,093 |
| 20 ms, 4% | 104 | 0 | 369 | 30.0 | 1,776 |
| 20 ms, 8% | 95 | 0 | 368 | 30.0 | 1,230 |
| 100 ms, 0.5% | 103 | 0 | 621 | 29.9 | 2,038 |
| 100 ms, 1% | 194 | 0 | 625 | 29.8 | 2,680 |
| 100 ms, 2% | 226 | 1 | 623 | 29.0 | 2,509 |
| 100 ms, 4% | 420 | 7 | 628 | 24.5 | 2,865 |
| 100 ms, 8% | 1,185 | 98 | 675 | 13.1 | 3,855 |

## Known misses

These targets of speed were missed, besides [those in the manual](../docs/performance.md#known-misses).

### The lecture

- The lecture's worst gap misses its target in one trial of three. One viewer in 3,000 had a gap over 150 ms.
  [The journal](playout-budget.md#where-the-worst-gaps-come-from) traces earlier gaps of that length to weak and far links.
- `quarrybend` and `rough-tree` have not been run in `trial` with this release. Both missed their targets there when they [last were](baseline.md#trials-that-the-manual-no-longer-gives).
- The lecture's relays take 0.57 to 0.61 of the CPU of 0.5.0, where the target is 0.55. On `one-relay.json` it is 0.69, against 0.50.
- A lone relay of one thread refuses 183 of the 1,000 viewers of `one-relay.json` at first, and seats them when they ask again. Of a larger crowd it seats [0.9 to 1.4 times as many as 0.5.0](relay-rounds.md#what-holds-the-seats-back), where the target is 1.8.
- In `sim` the lecture misses its target of 100 ms for the worst gap, and the rough days miss theirs of 125 ms. A few viewers set those figures too.
- The delay and the age at p99 are 3% over their targets in one run of three. The bytes between servers are 5% to 6% over theirs.
- The first picture misses its target at p99 by a few percent in `sim`. The player waits for a second frame before it starts, and a far viewer can wait 1.5 s or more.
- With `playout_ms = 64`, only wired and campus viewers get a delay near that, since the others need longer to repair their losses.
- The bytes stay far above those of a plain chain, because a frame may be sent only once its reference is confirmed. That is also why Holdfast sends [more than Janus](webrtc.md#why-it-takes-more-bytes).

### Links and content

- An outage that is longer than the delay still stops the picture. On a far link it goes on for up to 200 ms after the outage has ended, or 350 ms if it was the viewer's uplink that failed.
- A link that dips below the stream's rate, or queues for seconds, can still freeze, as `dips` and `bufferbloat` show. A viewer whose uplink is over 2.2 s late is sent nothing until it clears.
- Two rows are much worse than in 0.5.0. Links of 1 to 2 Mbit/s had 62 freezes, and `long-lecture` had 2.
- Viewers on a radio that is far too small for them freeze often (`cases/crowded-radio.json`).
- Past a round trip of 140 ms the delay grows steeply, as `satellite` shows. Past 270 ms a viewer [watches a few seconds late](../docs/player.md#far-and-thin-links).
- Real AV1 can be harder than the synthetic stream. Heavy scrolling and full-screen film [miss 30 frames a second](../docs/picture.md#the-encoders-host) on a small encoder, and a join after a scroll takes a larger key frame.

## Large fleets

| relays | the encoder feeds | the busiest relay feeds | hops from the encoder |
|---|---|---|---|
| 100 | 12 or 13 | 27 | 2 |
| 200 | 10 to 14 | 42 to 65 | 2 |
| 1,000 | 13 to 17 | 72 | 3 |
| 10,000, enough for 1,000,000 viewers | 20 | 72 | 4 |

These are from `sim`, with a few viewers on each relay, while hubs fail. All twelve checks held. At a cap of 8, 72 streams reserve 720 Mbit/s, so a link of 1 Gbit/s is enough for any server. The encoder needs more only if the fleet
has over 30 sites, or grows by dozens of relays while the others are full.

**100,000 viewers have not yet held the promises on real hosts.** The aim is two runs in which nobody is refused, evicted or stuck, and at most 0.1% have a raw gap over 250 ms. Each column here is one run of [`bench/fleet`](../bench/fleet/README.md),
a few commits short of this release. It lasts 100 s, and breaks seven relays and the leader. Half of the last run's records were lost, so it could not be checked.

| viewers; relays | 6,786; 16 | 100,063; 236 | 100,063; 236 |
|---|---|---|---|
| checks that fail | 4, once | 4 to 8 | unknown |
| viewers ever refused; cases of eviction; of being stuck | 0; 0; 0 | 211; 130; 2,031 | unknown |
| viewers with a raw gap over 250 ms | 0.04% | 3.2% | 4.7% of 51,339 |
| the same, on the hosts whose swarm was never 100 ms late | | 0.36% of 89,094 | 1.0% of 45,352 |
| worst raw gap, s | 0.33 | 64 | at least 70 |
| first picture p99; failover p99, ms | 780; 119 | 984; 19,595 | unknown |

The hosts were virtual machines of 6 vCPUs, in regions 2, 40 and 90 ms from the encoders, of which the small run had two. Each had one relay on two cores. These are the test's limits:

- The network was a tunnel on the hosts' own cores, so **the frames were a fifth of the lecture's size**, and there was no sound.
- Most viewers ran on their first relay's host. Those of the hubs and of the relays that a fault names, 8% in the first large run, were spread over their region.
- Before each large run, the 15 of 251 hosts that did worst in `fitness.py` were left out. The hypervisor still took up to 60% of a host's CPU, and hosts differ in speed by a factor of 2.

Every gap over 2 s was on a host that could not run its simulated viewers in time. On the hosts that kept up, nearly all long gaps came with the leader's death. No run has starved hosts on purpose.
[The journal](hundred-thousand.md#a-broken-relays-viewers-on-many-hosts) has every run, and what they leave open.

## A full link

A seat reserves more than the stream's cap, because lost packets must be repaired. To show that the reserve is enough, `bench/seats/full_link.py` simulates a relay whose link has
about 60 seats, with 100 viewers asking for them. The stream then stays at its cap for a minute, with one slide flip. Each row is one run.

*Used* is what a viewer is sent when there is room, and *reserved* is its share of the full link. Both are multiples of the cap, and packet headers add 6% to the first. The
figures in brackets are for the same viewers on a link that is ten times as fast.

| cap | viewers' links | used | reserved | lowest frame rate | median delay, ms | checks |
|---|---|---|---|---|---|---|
| 8 | mixed | 1.11 | 1.27 | 26.4 (28.0) | 234 (239) | all hold |
| 8 | campus_weak | 1.22 | 1.41 | 28.8 (28.4) | 239 (237) | all hold |
| 8 | home_weak | 1.24 | 1.46 | 28.8 (28.2) | 295 (237) | all hold |
| 8 | far | 1.32 | 1.52 | 26.4 (25.8) | 494 (403) | all hold |
| 3.2 | mixed | 1.13 | 1.27 | 28.4 (28.4) | 233 (239) | all hold |
| 3.2 | campus_weak | 1.25 | 1.43 | 29.0 (28.5) | 233 (237) | all hold |
| 3.2 | home_weak | 1.30 | 1.46 | 28.7 (28.4) | 238 (237) | all hold |
| 3.2 | far | 1.44 | 1.49 | 25.9 (28.2) | 541 (360) | all hold |

The *mixed* links are those of the whole audience of `scenarios/lecture.json`, and the others are its three worst kinds. The frame rate is under 30 because the content needs
a little more than the cap.

## Beside MediaMTX

Each server had one core and 200 viewers of a 3.27 Mbit/s source. The three ran at the same time, three times, on a Zen 5 VM with 32 vCPUs at a load average of 15.

| server | share of a core | Gbit/s for a core | memory for each viewer |
|---|---|---|---|
| MediaMTX 1.17.1 | 0.80 to 0.98 | 0.7 to 0.9 | 4.2 MB |
| Holdfast, with batches split | 0.41 to 0.49 | 2.0 to 2.4 | 0.1 MB |
| Holdfast | 0.24 to 0.30 | 3.3 to 3.9 | 0.1 MB |

MediaMTX's WebRTC readers lost 3% of their packets on a veth pair with no delay, and asked for resends. Holdfast's viewers had the links of `one-relay.json`, and all twelve checks held. Holdfast sends more bytes for the same
source, so compare the shares of a core. Its rows are from the first command below, and from the second around it:

```sh
bench/relay/relay_cost.py --source-mbps 3.27 --max-mbps 8 --viewers 200 --join-seconds 4 --seconds 26
unshare -n sh -c 'ip link set lo up gso_max_segs 1; ...'
```

## Under overload

A relay counts its seats for a stream at the cap. It can still be overloaded if its core slows down, or another process takes part of it. The relay then
[moves viewers away, or lowers the frame rate](../docs/servers.md#when-capacity-falls). It also moves viewers away from [a link that is slower than `relay.egress_mbps` says](../docs/servers.md#a-link-that-is-slower-than-its-setting),
which `bench/overload/slow_link.py` tries.

`bench/overload/overload.py` tries a crowd, heavier content and a busy neighbour on your own host. It has not been run again for 0.7.0.
When it last was, on slow and unsteady cores, the frame rate fell as low as 8 a second, which fails check 8.

## The encoder

The synthetic stream of `scenarios/lecture.json`, which the other benchmarks use, charges 90 kB for a page turn and 720 kB for a join key. So real
content can be harder than it is: on dense page turns, on joins after a scroll or to a photograph, and in the time that encoding takes.

These times are medians from [the runs that measured the bytes](../docs/picture.md#measurements), with the check of the pixels on four threads, on Zen 5. Four clips shared the 4 cores, so the last three columns are high.

| content | CPU time for a frame, ms | time to check its pixels, ms | time to make a join key, ms | time to decode it, ms |
|---|---|---|---|---|
| typing, slides and photographs, when coded whole | 14 to 16 | 3 | 180 to 360 | 70 to 110 |
| scrolling, or a film on a slide | 23 to 60 | 4 to 7 | 230 to 1,400 | 50 to 200 |
| a film that fills the screen | 81 | 10 | 300 | 80 |

## Real browsers

These figures are from real browsers that watch AV1 at 2560x1440 with the default [delay setting](../docs/presenting.md#choose-the-delay). The machine was a VM with 32 vCPUs of AMD EPYC (Zen 5), Debian 12
and no GPU, and it was busy with other work, at a load average of 20 to 70 unless another is given. [Beside WebRTC](webrtc.md) compares the freezes.

### The player's own decoder

The browser's AV1 is removed here, and the encoder makes 30 frames a second. The first two columns put the whole browser on one core, drawing included. The next two make every
decode take four times as long.

| engine | frames a second on one core: film | scrolling | four times slower: film | scrolling | first picture with WebCodecs / with dav1d |
|---|---|---|---|---|---|
| Chromium | 30.0 | 30.0 | 18.4 to 21.2, at most 0.71 s late | 12.8 to 13.7, at most 0.81 s late | 1.84 / 1.98 s |
| Firefox | 29.7 to 30.1 | 29.1 to 30.0 | 13.5 to 15.9, at most 0.80 s late | 12.3 to 14.7, at most 0.88 s late | 2.05 / 2.11 s |
| WebKitGTK | 26.7 to 28.6 | 26.8 to 29.0 | 15.3 to 16.9, at most 0.83 s late | 11.8 to 12.3, at most 0.96 s late | 2.37 / 2.50 s |

Each frame rate is the range of three runs of `node bench/browser/devices.mjs pace ENGINE CLIP` with `--core N` or `--slowness 4`, on the clips of `bench/av1/make_clips.py`. The window is 1280 pixels wide,
or 1024 in WebKitGTK. The load average was 5 to 10. They are from a build that took [up to a third more CPU](every-browser.md#what-is-left-to-save-in-webkitgtk) than this one, which has been timed only on busy hosts.
Every picture that was compared equalled a loss-free decode. A first picture is the median of 7 visits by `devices.mjs join`, 100 ms away, with nothing cached and on a Zen 3 host.

**Fast scrolling leaves one core little to spare.** [On a busy host](every-browser.md#what-is-missed) WebKitGTK mostly shows 17 to 24 frames a second of it, and 4 to 8 with slowed decodes.
If the whole browser has only a quarter of one such core (`--core N --slowness 4`), each engine shows at most 3 frames a second of either clip, seconds late.

### On far and thin links

| link | lowest frames a second | picture's age, p50 / p99 | sound and picture apart, p90 / p99 | holes in the sound a minute |
|---|---|---|---|---|
| 300 ms | 29.9 | 1.5 / 1.6 s | 48 / 55 ms | 0.25 |
| 600 ms | 29.9 | 4.9 / 4.9 s | 46 / 49 ms | 0.42 |
| 1 Mbit/s | 17.8 | 7 / 16 s | 0.4 / 4.9 s | 1.5 |
| 0.5 Mbit/s | 7.6 | 20 / 46 s | 18 / 26 s | 1.3 |

These rows are not from browsers. Each is 12 viewers in one `holdfast trial --input` of 110 s, on a lecture from `bench/av1/make_lecture.py`. [The journal](time-shift.md#figures) has the method.

### Turning to a photograph

| browser | longest gap at a page turn, p50 | worst of each run | with dav1d, p50 | worst of each run |
|---|---|---|---|---|
| Chromium | 34 ms | 99, 50, 100 ms | 34 ms | 117, 100, 100 ms |
| Firefox | 35 to 40 ms | 69, 66, 104 ms | 34 to 38 ms | 93, 104, 103 ms |

Each cell is three 30 s runs of `node bench/browser/gaps.mjs flips BROWSER photos.ts [--own-decoder]`, at a load average of 14 to 23. The clip turns a page every 2 s, and the link is a clean one of 20 Mbit/s.
When the machine has no idle core, [gaps reach 220 to 470 ms](every-browser.md#gaps-that-are-not-the-pages).

### Holes in the sound

| link | transport | holes a minute in Chromium | in Firefox |
|---|---|---|---|
| 10 ms, no loss | WebTransport | 0 | 0 |
| `campus_weak` of `scenarios/lecture.json` | WebTransport | 0 | 0 |
| 20 ms, 2% loss | WebSocket | 0 | 0.5 |
| 100 ms, 2% loss | WebSocket | 0.5 | 0 |

Each cell is a two-minute run of `node bench/browser/sound.mjs BROWSER LINK [--websocket]`, which plays speech over slides that flip every 10 s. A hole is a run of packets that do not reach the
sound card in time, even if the player fills it.

### Browsers when servers fail

| browser | longest gap in the picture when a relay fails | when the encoder fails | in 10 s with no fault | holes in the sound, in all |
|---|---|---|---|---|
| Chromium | 104, 101, 101 ms | 103, 52, 99 ms | 101, 50, 54 ms | 1, 0, 0; it lasted 20 ms |
| Firefox | 112, 102, 106 ms | 107, 56, 102 ms | 103, 50, 46 ms | 2, 0, 1; they lasted 60 to 80 ms |

Each row is three runs of `node bench/browser/faults.mjs BROWSER webtransport --no-pixels`, the first at a load average of 50 to 80 and the others at 12 to 22. The browser is 100 ms from four relays and two encoders, and loses 2% of its packets each way. Its relay
is killed, paused, cut off from viewers and cut off from servers, five times each. The leading encoder is killed or paused five times. Each fault lasts 2.5 s, and none made the encoder send
everyone a key frame. Without `--no-pixels`, the script also compares every picture with a loss-free decode.

## Captions

The table shows how long after its sound a caption appeared, so a negative time is early. The machine had 32 vCPUs of AMD EPYC, and was busy at a load average of 43.

| browser | link | transport | lines shown | least / p50 / most |
|---|---|---|---|---|
| Chromium | 2 ms, no loss | WebTransport | 40 of 40 | -56 / -49 / 30 ms |
| Chromium | 100 ms, 8% loss | WebTransport | 40 of 40 | -87 / -72 / 18 ms |
| Chromium | 100 ms, no loss | WebSocket | 40 of 40 | -78 / -60 / -2 ms |
| Firefox | 100 ms, 2% loss | WebTransport | 40 of 40 | -18 / -10 / 67 ms |

Each row is one run of `node bench/browser/captions.mjs BROWSER RTT_MS LOSS_PERCENT [--websocket]`. It writes a beep to the encoder's input as it posts each line, so the time that the input
takes makes a caption look early. The page notes when it adds the line, and when the beep is due at the sound card.

## The simulated tables in full

[The manual](../docs/performance.md) gives a part of these. `bench/simulated/figures.py` prints them. The first has seed 201, sound and a fifth of the viewers, and the skew is how far the sound is from the picture. The second has seeds 201 and 202, and the third 201 to 203.

| scenario | `playout_ms` | delay p50, ms | worst gap, ms | worst raw gap, ms | freezes | uneven | holes a minute | the same on the worst link | skew p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `lecture-fifth` | 64 | 72 | 194 | 194 | 1 | 3.9% | 0.372 | 1.85 | 51 |
| `lecture-fifth` | 160 | 160 | 104 | 104 | 0 | 0.6% | 0.050 | 0.37 | 50 |
| `lecture-fifth` | 240 | 240 | 121 | 103 | 0 | 0.1% | 0.017 | 0.06 | 50 |
| `rough-day` | 64 | 70 | 264 | 264 | 2 | 4.3% | 1.798 | 3.33 | 50 |
| `rough-day` | 160 | 160 | 173 | 173 | 0 | 0.9% | 0.779 | 1.27 | 50 |
| `rough-day` | 240 | 240 | 109 | 109 | 0 | 0.1% | 0.008 | 0.05 | 50 |

| scenario | worst raw gap, ms | viewers with a raw gap over 150 ms | freezes | age p99, ms | lowest fps | bytes |
|---|---|---|---|---|---|---|
| `rough-day` | 174 | 0.07% | 0 | 414 | 29.7 | 1.65 |
| `rough-tree` | 136 | 0.00% | 0 | 421 | 29.3 | 1.70 |
| `quarrybend` | 154 | 0.03% | 0 | 417 | 29.6 | 1.65 |
| `cases/sick-relay` | 95 | 0.00% | 0 | 447 | 29.9 | 1.70 |

| scenario | viewers | worst gap, ms | freezes | delay p50, ms | age p99, ms | lowest fps |
|---|---|---|---|---|---|---|
| `shared-radios` | 32 viewers on 250 Mbit/s, with scans | 95 | 0 | 239 | 279 | 30.0 |
| `shared-radios` | 32 on 130 Mbit/s | 114 | 0 | 238 | 344 | 30.0 |
| `shared-radios` | *32 on 50 Mbit/s* | 726 | 169 | 444 | 1,382 | 12.8 |
| `shared-lecture` | 30 on 100 Mbit/s | 178 | 0 | 236 | 386 | 29.9 |
| `cases/crowded-radio` | *30 on 100 Mbit/s, in a film that needs 180* | 768 | 210 | 531 | 1,913 | 5.9 |
| `thin-links` | a policer at 8-15 Mbit/s | 97 | 0 | 240 | 438 | 29.4 |
| `thin-links` | 5-8 Mbit/s | 95 | 0 | 235 | 1,376 | 29.9 |
| `thin-links` | *1-2 Mbit/s* | 2,863 | 117 | 5,333 | 11,272 | 7.7 |
| `thin-links` | *0.15-0.3 Mbit/s* | 33,795 | 2 | 30,966 | 64,815 | 0.1 |
| `bufferbloat` | a queue of 2 s | 185 | 2 | 239 | 512 | 29.9 |
| `bufferbloat` | mobile, with holds of up to 500 ms | 160 | 0 | 248 | 979 | 29.9 |
| `dips` | the lecture's links, dipping to 0.3-5 Mbit/s or bloating | 383 | 35 | 241 | 1,788 | 28.5 |
| `satellite` | 170-240 ms, up to 6% loss | 195 | 0 | 812 | 1,812 | 29.4 |
| `satellite` | *geostationary* | 3,064 | 2 | 4,915 | 4,981 | 27.3 |
| `lossy-encoder` | the encoder 50 ms away, at 3% loss | 113 | 0 | 266 | 672 | 29.7 |
| `heavy-content` | fast scrolling, film, several flips a second | 356 | 11 | 240 | 572 | 29.5 |

The aim on the rough days is no freeze, and a worst raw gap of 150 ms in `trial` and 125 ms in `sim`. In one `trial` of `rough-day` with seed 4811 on an idle VM, all checks held, nobody froze, and the worst raw gap was 112 ms.
`campus-small.json` held all twelve checks there, with one freeze among its 2,400 viewers and a worst gap of 251 ms.

## The lecture on an idle VM

These are `bench/relay/trial_figures.py scenarios/lecture.json` on 32 vCPUs of AMD EPYC.

| figure | target | seed 4811 | seed 4812 | seed 4813 |
|---|---|---|---|---|
| checks that hold | 12 | 12 | 12 | 12 |
| worst gap, ms | 130 | 111 | 113 | 170 |
| freezes | 0 | 0 | 0 | 0 |
| uneven | 3.2% | 0.65% | 0.61% | 0.60% |
| delay p99, ms | 420 | 417 | 432 | 420 |
| age p99, ms | 440 | 438 | 453 | 439 |
| first picture p99, ms | 1,000 | 961 | 962 | 993 |
| lowest frame rate of any viewer | 29.5 | 29.7 | 29.6 | 29.7 |
| bytes | 1.70 | 1.70 | 1.70 | 1.70 |
| GB between servers | 2.5 | 2.63 | 2.63 | 2.64 |
| relay CPU for a viewer-second, ms | 0.55 of 0.5.0 | 1.12 | 1.11 | 1.06 |
