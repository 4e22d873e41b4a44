# Fewer bytes on real content

Scrolling cost 5.4 Mbit/s at only 34 dB, and small text that arrived under a tight cap stayed blurred for good. The numbers are
from the clips of `bench/av1/make_clips.py`, with every frame encoded in a tree of period 8. They are kB for 10 s, without the key.

## libaom 3.14

| | typing | scrolling | slides | film |
|---|---|---|---|---|
| 3.6 | 74 | 6,582 | 628 | 1,578 |
| 3.14.1, same settings | 57 | 3,138 | 502 | 1,599 |

Its coarse motion search reaches far enough to follow a scroll. Debian 12 has only 3.6, and conda-forge has 3.14.1, but Debian has no
conda client. The bindings of rattler, conda's own library, are on npm. They find the file, and CMake checks its checksum and unpacks it.
That puts Node.js among the build's packages. Under Debian's Node 18 rattler panicked until it was given `crypto`.

conda-forge has no static library. Two copies with one soname cannot share a process, but both have the same ABI, so FFmpeg simply
gets ours. If the fetch fails, the build warns and uses Debian's, since a host that reaches only Debian's mirror could build before.

## A quantizer for each level

| spine; then the offsets for heads, other kept frames and leaves | scrolling | film | film's SSIM | film's worst block, dB |
|---|---|---|---|---|
| 32; 0, 0, 0 | 3,139 | 1,598 | 0.9971 | 31.6 |
| **32; 4, 8, 12** | 2,781 | 1,010 | 0.9960 | 28.1 |
| 32; 6, 12, 16 | 2,763 | 852 | 0.9955 | 24.8 |
| 26; 16, 22, 28 | 2,751 | 817 | 0.9950 | 21.0 |

This is a trade, not a free gain: the film is hand-held, and little of it can be predicted. Past 4, 8 and 12 the worst blocks fall fast. Text
hardly responds, as a palette codes it nearly whole at any quantizer. About 250 kB of scrolling's gain is the first frame's fault
in [av1-takeover.md](av1-takeover.md). No gain on film came from the default tuning (3 dB worse on the text), speed 6, quantizer
matrices, trellis, cyclic refresh, more intra modes or finer cost updates.

## Small text that never sharpened

A flip to 13-pixel code under a cap of 1 Mbit/s comes at quantizer 63. Without the cap it ends at 51.0 dB.

| recovery | final dB | kB |
|---|---|---|
| 0.2.0: steps of 6 down to 20 | 44.7 | 404 |
| the same on 3.14 | 46.1 | 276 |
| steps of 12 down to 8 | 49.9 | 333 |
| steps of 12, as if the page were new | 48.3 | 223 |
| **no steps, as if the page were new** | 50.3 | 243 |

The guess was that the last step was too coarse, and a finer one does help. The cause is elsewhere. A fresh page is sharp because it is
coded with palettes, and libaom tries those only on blocks whose input has changed. A correction by transforms is dearer and
ends worse. So after a coarse flip, libaom is shown a blank input before each sharper frame. Small steps spoil this, since a picture that is nearly
right no longer loses to a palette. Without the cap they were no use either (50.4 dB against 51.0), so they are gone. The price is one
sharpening frame of up to 56 kB in place of two.

Text beside a film or a camera was never sharpened, as the picture was never still. A page now counts as at rest once its changes are
an eighth of the one that brought it. That takes the film clip from 46.4 to 47.8 dB for 11 kB.

## Flips

A dense flip takes about 80 ms to encode on 4 threads and 2 tiles, and the picture stands still for all of it. Speeds 10 and 11 are no faster.
Four tiles took 62 to 73 ms, but cost every other frame 2 to 3% of its bytes and 10% of its CPU. Eight tiles on 16 threads took
44 ms at best, and up to 89 on a busy host. So large spine frames go to an encoder of their own, with those settings. In three alternating
runs at a load of 30 on 32 cores, flips took 13% less time on average, for 100 MB of memory. A quiet host was not available.

## What is left

The four clips take 51% of their former bytes, against a target of half. Scrolling is 63% of that, and is near the floor of a tree,
which codes each new row 2.5 times. An input that is itself damaged undoes the gain: the scrolling clip through x264 (veryfast,
zerolatency) at 20 Mbit/s costs 6,415 kB, against 6,836 before. At 50 Mbit/s it costs 2,961.

The motion search reaches 512 pixels, and this clip moves 40 a capture. So a spine step of 8, 12 or 13 captures costs 2,781, 3,109 or
3,954 kB, and at 13 the spine frames are 135 to 175 kB instead of 60. A faster scroll meets that edge sooner.

These are trials on the clips, one run each, at a load of 20 to 40 on 32 cores. Only the bytes can be trusted closely.

| | 0.2.0 | now | target |
|---|---|---|---|
| `lecture-small.json` on the four clips in turn: MB sent to viewers | 1,849 | 1,023 | half |
| scrolling on a link of 3 Mbit/s and 40 ms: frames a second, worst gap in ms | 3.0, 933 | 17.0, 524 | 28, 250 |
| scrolling under `max_mbps = 3`: the same | not run | 21.6, 158 | 28, 250 |

While it moves, this clip needs over 3 Mbit/s even as a chain, and a coarser quantizer hardly shrinks text. So the thin link must leave frames out.
Under the cap, with every frame encoded, the picture is 38.7 dB against 24.2 before. Whether the cap or the busy host took the missing frames was not settled.
