# Denoising a scroll, and what a low cap still misses

[Content as OBS sends it](av1-real-content.md) left two misses at a cap of 3.2 Mbit/s. Scrolling prose was over 0.5 dB under 0.3.0 at a cap of 8, and film and prose missed 29 frames a second on 4 cores.
The first is cured on the benchmark's clips. The second depends on the cores. The figures are luma PSNR against the lossless clip, in dB, from clips that were made afresh.

| clip | 0.3.0's codec (9e18804) at 8 | before (d3e2c01) at 3.2 | now (152074d) at 3.2 |
|---|---|---|---|
| typing | 50.57 | 50.57 | 50.57 |
| slides | 49.28 | 49.07 | 49.20 |
| photographs | 44.76 | 44.76 | 44.85 |
| film on a slide | 46.79 | 46.66 | 46.58 |
| full-screen film | 44.86 | 44.48 | 44.47 |
| scrolling photographs | 44.60 | 44.41 | 44.44 |
| scrolling 9 pt code | 44.23 | 44.05 | 44.56 |
| scrolling under a pointer | 41.06 | 40.80 | 42.23 |
| scrolling prose | 33.62 | 32.38 | 34.08 |
| scrolling sideways | 27.01 | 27.10 | 27.08 |
| other prose, on a cream ground | 35.05 | 33.91 | 35.38 |
| the same, light on dark and faster | 33.68 | 31.32 | **33.00, a miss** |
| the same, in a smaller sans-serif | 33.35 | 32.05 | **32.28, a miss** |

The last three are not in `make_clips.py`. They were made after the first design had met the target on prose, and it missed on all three, by 0.9 to 1.7 dB. Two of them then helped to choose the denoiser's limits.
Starting a scrolling clip a few captures later moves its figure by up to 0.3 dB, and the sideways one by up to 1, so smaller differences mean little.

## The cause

libaom accepts a scroll for a block of 64x64 pixels only if the mean difference is under 5 levels. In a fast scroll x264's output falls to 27 dB, which is more than that. libaom then drops a clean reference, and pays
to copy the smudges: one spine frame took 89 kB, and lowered the picture from 30 dB to about 27 for the next 24 frames.

| option, each added to the kept ones above it | gain on prose | verdict |
|---|---|---|
| cut luma off at black and white, where ringing overshoots | 0.5 | Kept. No screen shows those values. With the output cut off too, as a viewer sees it, the gain is 0.4. It does nothing on a tinted ground. |
| code the spine frame where a scroll ends at speed 8, and leave its own size out of its quantizer | 0.3 | Kept. That picture stays for 12 frames or more. |
| one or two tile columns in place of four | 0.1 to 0.3 | Dropped, since page turns and decoders would have less to do in parallel. |
| count three quarters of a frame's guessed size, in place of half | 0.1 | Dropped. With the denoiser it loses as often as it gains. |
| speed 7, larger inner offsets, no palette, quantizer matrices, sharpness, no CDEF, finer cost updates | under 0.1, or a loss | Dropped. |
| superblocks of 128 pixels | -1.1 | Dropped. |
| average each input with the input before, scrolled | 0.4 to 0.6 | Less than the next. |
| average it with the *result* before, unless a pixel differs by 160 levels | 1.4 | Dropped. A grey pointer would leave a fading trail. |
| **the same, only where both pictures show the same strokes** | 0.9 | What runs. |

## Telling a smudge from an edit

The hold that was tried earlier judged a difference by its size, and a small full stop is no larger than a smudge. They differ in place: a smudge lies on a stroke that both pictures have. So a block of 16x16 pixels is averaged only if all of these hold.

- It has strokes, and it has moved with the scroll.
- No pixel of either picture is 48 levels outside the range of the nine pixels round it in the other. That passes a dot, a caret or a pointer whole, coming or going.
- Its mean shade has changed by at most 4 levels. That passes a highlight.
- No pixel differs by half of the block's contrast.

The old pixel is also clamped to the range of its nine new neighbours, so no mark lingers on a plain ground, however faint. What passes every test is shown at half its strength at once, and the rest halves with each capture. Nothing is averaged at rest.
A limit of 32 levels in place of 48 cost 0.2 to 0.5 dB, and one of 80 gained 0.1 to 0.3.

The last rule was missing at first. The random lectures found that: a turn between two pages of dense letters on one grid was taken for a scroll, and every neighbourhood held both ink and ground. The rule costs 0.1 dB at most.

## Frame rates

The benchmark's driver skipped a capture whenever a frame outlasted its period, though the core now codes a capture up to 80 ms late. It now runs the real core. That was not the whole miss, which follows the speed of the cores.
These are frames a second on 4 virtual cores at a cap of 3.2, in alternating runs but for the first two rows. The figures in brackets are with a join key every 2 s.

| host | clip | d3e2c01 | with the denoiser |
|---|---|---|---|
| EPYC Zen 5, lightly loaded | full-screen film | 29.7, 30.0 (30.0, 30.0) | not run |
| | prose | 30.0, 30.0 (29.9, 29.8) | not run |
| the same at a load of 14 to 26 on 32 cores, some of it on these four | full-screen film | 20.4, 28.5, 29.1 (25.0, 27.9, 28.7) | 24.9, 28.2, 29.8 (24.8, 24.7, 28.5) |
| | prose | 29.4, 30.2, 30.1 (24.3, 25.6, 22.0) | 29.7, 30.0, 18.8 (25.9, 26.4, 20.2) |
| EPYC Zen 3, two clips at once; the denoiser at be79597 | slides | 29.9, 29.8, 29.6 (29.8, 29.8, 29.7) | 29.9, 29.8, 29.7 (29.7, 29.7, 29.8) |
| | full-screen film | 28.5, 25.7, 20.9 (27.1, 26.4, 17.7) | 22.1, 20.5, 21.7 (22.2, 19.8, 22.8) |
| | prose | 28.5, 29.4, 27.1 (24.1, 21.8, 21.5) | 26.9, 27.2, 28.1 (23.0, 20.3, 23.5) |
| | sideways | 23.1, 24.8, 20.9 (16.3, 11.5, 11.5) | 20.3, 20.9, 21.6 (16.0, 12.4, 19.5) |

At be79597 the denoiser and one more guess ran on the frame's own thread, which added about 3 ms to a frame of prose. They now run on the capturer's thread, beside the frame before, and share its guess. In two of the three runs on Zen 5, the median frame of prose then took 15 ms against 19 to 20 before the denoiser. In the third it took 41, presumably because other work shared the cores. The Zen 3 host was not measured again.

| share of the process's CPU at d3e2c01 | libaom | decoding the H.264 | dav1d | copying memory | the kernel | our own code |
|---|---|---|---|---|---|---|
| full-screen film | 64% | 14% | 10% | 5% | 3% | 3% |
| prose | 57% | 17% | 12% | 6% | 4% | 4% |

No function has more than 3.2%. When film misses, it already keeps 3.2 of the 4 cores busy. So running the check beside the next frame could hide only part of dav1d's tenth, and would need a core that allows two unfinished frames. It was not built. These were tried:

| option | result |
|---|---|
| libaom's tuning for video, at speed 9 for every frame of film | It gains 0.3 dB, but dropped a full stop beside the film for three frames, and film on a slide lost 0.6 dB. |
| the same at speed 11 | It takes a third less CPU, and loses 1 dB. |
| speed 10 for every frame of film | It takes a sixth less CPU at the 95th percentile, but risks stale blocks. |
| the same, only if an exact comparison shows that no block can go stale | Only 26 of the 75 slower frames qualified, which is not worth 30 lines. |
| two threads for join keys, or a lower priority | On shared cores neither saved a frame, and the keys took a third longer. |

## The default cap stays at 8

The ten real clips allow 3.2, which skips none of their captures. The scenarios do not, since the synthetic codec can only skip captures, where the real one lowers its quality.
These are the least frames a second of any viewer in `sim`, on each file's first seed at be79597.

| cap, Mbit/s | 3.2 | 5 | 7 | 8 |
|---|---|---|---|---|
| `lecture-small` | 29.8 | 29.8 | 29.8 | 29.8 |
| `heavy-content` | 20.1, and fails checks 5 and 8 | 29.6 | 29.6 | 29.6 |
| `cases/egress-full` | 15.6, and fails check 8 | 21.0 | 27.1 | 29.5 |
| `cases/one-far-viewer` | 2.6, and fails checks 5 and 8 | 5.7, and fails check 8 | 21.6 | 29.6 |

The last two were written to fill a cap of 8, and take it from the default. Even 7 makes them worse, so the default can fall only if they state their own cap. After that, 5 would keep `heavy-content` whole, and seat 1.6 times the students.
An operator can set 3.2 today, for 0.7 dB in the heaviest scrolling.
