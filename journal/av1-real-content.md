# Content as OBS sends it, under a low cap

The codec had been tuned on lossless clips, but a lecture comes through x264. Two things showed only then: a turn to a photograph was the worst freeze of a real lecture, and
scrolling took twice the bytes. The aim was a cap of 3.2 Mbit/s, with no clip more than 0.5 dB under 0.3.0 at a cap of 8, and with no edit hidden. The clips are those of
`bench/av1/make_clips.py`. [Denoising a scroll](av1-scroll-noise.md) later cured the miss in this table, and has the newer frame rates. Bytes and PSNR are exact. The machine was at a load of 20 to 70 on 32 cores, so times are rough.

| luma PSNR against the lossless clip, dB | 0.3.0 at 8 | 0.3.0 at 3.2 | now at 3.2 |
|---|---|---|---|
| typing | 50.57 | 50.57 | 50.58 |
| slides | 49.28 | 48.80 | 49.07 |
| photographs | 44.76 | 44.26 | 44.76 |
| film on a slide | 46.79 | 46.77 | 46.65 |
| full-screen film | 44.88 | 44.23 | 44.48 |
| scrolling photographs | 44.60 | 43.83 | 44.42 |
| scrolling 9 pt code | 44.23 | 43.12 | 44.04 |
| scrolling under a pointer | 41.05 | 38.31 | 40.89 |
| scrolling prose | 33.58 | 31.49 | **32.61, a miss** |
| scrolling sideways | 27.38 | 26.18 | 27.08 |

## Photographs

At a change of scene libaom codes smooth blocks with a palette, which is dear. The guess at a frame's cost now also sorts the blocks that it samples: text has a plain ground and bold strokes.
With three times as much photograph as text, the palette is turned off.

| a turn to | with the palette, kB | without | time, in three alternating runs, ms |
|---|---|---|---|
| raindrops on leaves | 239 | 42 | 133, 242, 238 became 80, 98, 137 |
| a dune | 105 | 88 | 76, 62, 118 became 67, 66, 142 |
| a photograph beside dense text | 202 | 160, but 3.6 dB worse, and 48 more to sharpen | it keeps the palette |

At 20 Mbit/s, 88 kB take 35 ms and 202 kB take 81. So dense text is now the slowest turn. The first rule weighed blocks by their guessed cost, and missed the raindrops, which are cheap
by any other tool. Scrolling photographs lost 0.8 dB until a scroll with any text in it kept the palette. libaom's default tuning in place of its screen tuning gained 0.3 dB on film,
but made the mixed page 225 kB and 5 dB worse, so it is not used.

## Scrolling: no hold

x264 cannot follow a fast scroll, so its output falls to 22 to 28 dB, with new noise in each picture. A filter can *hold* the earlier pixels, shifted, wherever the difference looks like noise.
One was built that measured the noise in each capture, compared the means of 4x4 windows, and let go of every block beside a bold change. It was a probe, and was not committed.

| at a cap of 3.2, dB | prose | sideways | under a pointer | code | CPU a frame |
|---|---|---|---|---|---|
| no hold | 32.73 | 27.32 | 40.90 | 44.09 | |
| a hold of differences up to 24 levels | 33.32 | 27.67 | 41.89 | 43.98 | 10 ms more to filter, and 7 less to code |
| up to 40 levels | 34.28 | | | | |

It would have met the target on prose. But a 9 pt full stop is a difference of about 25 to 45 levels by that measure (calculated), so any hold that is worth having can hide an edit. The guess had been that
the cap could not be met without it. Two plainer changes did most of the work:

- The guess at a frame's cost followed a scroll for 128 pixels, and libaom follows it for 512. So a spine frame in mid-scroll was taken for a new page, and got the coarsest quantizer.
  Sixteen blocks now vote on one shift, in either direction.
- The quantizer spends 85% of a low cap, where it spent 70%. At 90% moving noise passed the cap. At a cap of 8 the same share took prose from 4.77 to 6.02 Mbit/s and made it no sharper, so the share falls back above 4 Mbit/s.

None of these gained 0.1 dB on prose: a spine frame after each 380 pixels, inner offsets of 6, 12 or 16, speeds 8 and 10, no palette in coarse inner frames, no loop filter, and no CDEF. Speed 10 cost the sideways clip 0.9 dB.

## The full stop that flickered

A test that nothing is hidden failed with no hold at all, on a page at rest. A typed dot of 2x2 pixels was dropped by the coarser quantizer of inner frames, so it came and went until the next spine frame.

| an inner frame loses its offset | result |
|---|---|
| whenever its guess is under 200 bytes | the dot stays, but each still frame after a scroll sharpens the page again: prose loses 0.7 dB |
| the same, only at the usual quantizer | the dot flickers after a key or a scroll |
| if the change is small and has a bold stroke | the dot stays, and the pointer's clip costs 21% more |
| **the same, but no finer than 36** | the dot stays, for 8% more |

While the rest of the screen scrolls or plays a film, the test allows a new dot to be one capture late. A pointer leaves no trail in it.

## What is left

The cap skips no capture in any clip, and a still of the 9 pt code in mid-scroll is readable (model-labelled). But the two heaviest clips miss 29 frames a second on 4 cores, at least on shared ones.
These are alternating runs of `av1_live_bench` at a cap of 8 and a load of 13, with one version in both.

| frames a second | 0.3.0 | now | now, on all cores |
|---|---|---|---|
| full-screen film | 14.1, 22.8 | 20.3, 19.0 | 29.8 |
| scrolling prose | 29.4, 26.0 | 27.5, 21.9 | 26.0 |

So scrolling pays 2 to 4 frames a second, probably for [the check](av1-right-pixels.md), which takes 15 ms on its large frames. Its median frame takes 21 to 29 ms, but each one over 33 costs a capture. A leader that coded
captures in order while it was a little behind might hide that inside the playout delay, and was not tried. Letting every large frame take speed 9, at the risk of
[stale blocks](av1.md#speed-7-and-9-for-large-frames-when-it-is-safe), saved only 9% of the CPU time at the 95th percentile.
