# More figures of the picture and of capacity

[The picture](../docs/picture.md) and [Capacity](../docs/capacity.md) give the results. These are the fuller tables and methods behind them.

## Ten clips

Each pair of figures is for a cap of 3.2 Mbit/s and then for one of 8. A higher PSNR is closer to the original. A *join key* is the frame that a student who joins must download first.

| clip | mean, Mbit/s | worst second | PSNR, dB | largest frame, kB | join key at 3.2, median and largest, kB |
|---|---|---|---|---|---|
| typing in an editor | 0.09, 0.09 | 0.4, 0.4 | 50.9, 50.9 | 27, 27 | 326, 329 |
| slides, turned every 2 s | 0.41, 0.44 | 1.8, 2.2 | 51.3, 52.2 | 95, 190 | 186, 386 |
| photographs, turned every 2 s | 0.54, 0.53 | 1.6, 1.9 | 44.6, 45.4 | 88, 202 | 576, 962 |
| a film of 960x540 on a slide | 0.83, 0.83 | 1.3, 1.3 | 46.6, 46.6 | 41, 41 | 315, 341 |
| a film that fills the screen | 2.53, 2.53 | 3.1, 3.1 | 44.7, 44.7 | 37, 37 | 378, 500 |
| scrolling photographs | 0.88, 0.88 | 1.9, 1.9 | 44.7, 44.7 | 54, 54 | 573, 860 |
| scrolling 9 pt code | 1.40, 1.40 | 2.5, 2.5 | 45.3, 45.3 | 68, 68 | 543, 575 |
| scrolling prose, under a moving pointer | 1.63, 1.80 | 3.5, 3.7 | 41.9, 43.4 | 93, 93 | 548, 627 |
| scrolling dense prose for 1.2 s in every 2 | 2.32, 4.38 | 3.5, 8.0 | 33.7, 37.0 | 86, 139 | 649, 783 |
| the same, sideways | 2.39, 5.60 | 3.9, 8.0 | 27.0, 29.6 | 93, 213 | 1,234, 1,316 |

In the last two clips, the higher cap mostly pays to copy H.264's smudges. Without a control service, a join key replays the frames that drew a still page. On a campus, so that nothing from [off the record](../docs/recording.md#off-the-record) is in it,
it is one lossless picture: two to three times the size, and up to 1.5 MB for a photograph.
Real content can be [harder than the synthetic stream](figures-of-0.7.0.md#the-encoder).

These commands make ten clips of 10 s at 2560x1440, pass each through x264 as OBS would (20 Mbit/s), and encode it with no deadline. The film is from Debian's `python3-imageio`, and the photographs from
`mate-backgrounds`. The bytes leave out the first key frame, and the PSNR is of luma, against the clip before x264.

```sh
bench/av1/make_clips.py clips cockatoo.mp4 Dune.jpg LadyBird.jpg Wood.jpg RainDrops.jpg
MAX_MBPS=3.2 bench/av1/run.sh clips
```

## Two encoders, before the standby rested

The lectures of `bench/av1/make_lecture.py` are 60% slides with a pointer, 20% typing, 10% reading with scrolls and 10% film on a slide. These are the ranges of three, sent over SRT to a leader and its standby on 32 vCPUs of AMD EPYC,
while a student joins every 10 s.

| | slides | typing | reading | film | the lecture |
|---|---|---|---|---|---|
| the leader's cores | 0.48 to 0.52 | 0.42 to 0.45 | 1.3 to 1.7 | 2.4 to 2.5 | 0.76 to 0.80 |
| the standby's cores | 0.29 to 0.31 | 0.27 to 0.28 | 0.51 to 0.56 | 0.62 to 0.64 | 0.34 to 0.36 |
| the picture, kbit/s | 83 to 92 | 67 to 84 | 870 to 930 | 1,120 to 1,160 | 265 to 280 |

The leader takes up to 750 MB, and a standby about 310 until it has led.

```sh
bench/av1/make_lecture.py lecture --seed 101    # and 102, 103
bench/av1/encoder_cost.py lecture.ts build/holdfast
```

## Large fleets

Up to 64 relays attach to the encoder. In a larger fleet the encoder feeds 10 to 20 *hubs*, and at least one for each site. No relay is the parent of more than 24 others, or the spare parent of
more than 48, so the tree grows deeper and not wider. A hub passes on the relays that its link has no room for. [The sizing table](../docs/capacity.md#sizing) already allows for the streams between relays, but a hub seats fewer viewers than the rest.
A link of 1 Gbit/s is enough for any server, unless the fleet has over 30 sites or grows by dozens of relays while the others are full. In `sim`, trees of up to 10,000 relays [held all checks](figures-of-0.7.0.md#large-fleets) while hubs failed.

**On virtual machines the promises hold only while the hosts keep their CPU.** The lecture held all checks in two runs on 71 calm hosts, and failed up to five in seven runs on hosts that lost up to two thirds of theirs.
A campus of 100 lectures and 10,000 viewers on 39 small relays failed six checks in each of its last two runs, which refused 20% and 26% of them. [The journal](lecture-on-real-hosts.md) has every run.

**100,000 viewers have not yet held the promises on real hosts.** In a run of [`bench/fleet`](../bench/fleet/README.md) on 236 relays, while seven relays and the leader were broken, 3.2% of the viewers had a raw gap over 250 ms, and checks 4 to 8 failed.
In a second run it was 4.7% of those whose records were kept. The aim is 0.1%. The frames were a fifth of the lecture's size, and every gap over 2 s was on a host that could not run its simulated viewers in time.

## A full link

A seat reserves [a quarter more than the cap](figures-of-0.7.0.md#a-full-link), because lost packets must be repaired. The trial below puts 240 viewers of mixed links on one relay of 1 Gbit/s, with the live encoder and default settings, which give this class a delay of 320 ms.
In one run on 8 vCPUs of a busy VM, **all 240 were seated, all checks held and nobody froze.** The worst gap was 102 ms, and the lowest frame rate 29.8.
[Earlier runs](relay-rounds.md#a-head-start-on-a-full-link) had a freeze now and then, and one run does not rule that out.

```sh
bench/av1/make_lecture.py lecture --seed 104
holdfast trial scenarios/full-gigabit.json --seed 4801 --input lecture.ts
```

## Cores

**A viewer takes 0.59 ms of CPU each second, or 2.1 s for a viewer-hour,** in one run on half of a VM with 32 vCPUs of AMD EPYC, beside another such trial. Allow twice that beside a memory-hungry neighbour, or on a relay with only 60 viewers.
A relay times its own sending when it starts, corrects that under load, and keeps the figure across restarts.

These figures are for `scenarios/one-relay.json` over loopback, with 1,000 viewers who lose 0.1% to 8% of their packets, at a cap of 3.2 Mbit/s and with no sound. Each viewer also takes about 60 kB of memory.
`bench/relay/relay_cost.py` measures your own machine, and `bench/relay/door.py` a crowd of joins. If other work takes its cores, a relay [moves viewers away, or lowers the frame rate](../docs/servers.md#when-capacity-falls). `bench/overload/overload.py` [tries that](figures-of-0.7.0.md#under-overload).

**With sound, allow a thread for each 600 viewers that a relay must carry when another is lost.** In `scenarios/three-hosts.json` the same VM also runs 3,000 simulated viewers. A viewer then took 1.1 ms, and a thread seated about 650.

At a guaranteed 0.85 Mbit/s a thread [seated 2,250 to 2,450](dense-seats.md#a-thread), by `relay_cost.py --dense dense-gigabit`.

Allow about 60 MB for the relay itself. It also holds about two idle connections for each viewer, since players keep two spare relays.
These things change what a core can carry, and [the journal](relay-cost.md) has the runs:

| what | effect |
|---|---|
| sound | It costs about a fifth more CPU on a busy screen. |
| `relay.threads` | Six threads carry about five times as many as one, by `bench/relay/thread_scaling.py 1 6 --asking 170 --max-mbps 9`. More have not been measured. WebSockets are dealt among as many further threads. |
| the network card | Loopback takes a batch of up to 40 pieces as one. If the card cannot split such batches itself, a viewer costs about two thirds more. No real card has been measured. |
| huge pages | They save 3% to 7% of the CPU, and a relay asks for them. `MIMALLOC_LARGE_OS_PAGES=0` turns that off. |
| the viewers' links | A near link with room gets [two frames in one batch](../src/core/README.md#batches). A thin, shared or far one takes twice the batches, and so does Firefox while frames are large. |
