# Real AV1 under our own reference tree

The encoder core names each frame's reference and slot, and viewers decode whatever subset reaches them. libaom
allows that, but its real-time mode is written for a chain: several shortcuts assume that the reference is the frame
before. This is how each of those was found, and what was done.

The numbers are from four 300-frame recordings of Chromium at 2560x1440 (pages turning, typing, mouse-wheel
scrolling, a film in a page), with libaom 3.6 on 4 threads, quantizer 32 and a tree of period 8, decoded by dav1d.
Each is one run on a busy machine, so bytes are exact and times are good to about 25%. [Fewer bytes on real
content](av1-bytes.md) tells what has changed since: the library, the quantizers and sharpening. See also [continuing another
encoder's stream](av1-takeover.md), [cheaper joins](av1-joins.md), [checking every picture](av1-right-pixels.md), [one version](av1-one-version.md),
[content as OBS sends it](av1-real-content.md) and [denoising a scroll](av1-scroll-noise.md). Current figures are in [presenting](../docs/presenting.md).

## Magenta bars: a key must say that it refreshes the slots

The first encoder passed every check that had been planned. Join keys decoded exactly, and the whole picture was
45.6 dB. Only the worst 32x32 block of the scrolling clip was odd, at 19.5 dB. Enlarged, it was a row of magenta bars
across a word.

The first guesses were the palette tool and the identity transform. Turning off either changed nothing. Comparing the
encoder's own slots with dav1d's output then showed that they differed on **every** frame, from the key on. A key
refreshes all slots by definition, so its refresh flags had been left at zero. libaom took that to mean "nobody
refers to this frame", and skipped filtering and padding its own copy. With the flags set, no frame of any clip
differs, and the worst block is 29.5 dB.

Comparing two decoders could never have found this, since both were equally wrong, and join keys come from the
encoder's slots. So the tests compare the encoder's picture with dav1d's, and judge quality by the worst block.

## Inner frames go in temporal layer 1

libaom decides where to search for motion by comparing the input with an earlier *input*: the previous one if that
is the reference, and otherwise the last one of layer 0. With every frame in layer 0, a scroll that has just stopped
looks still, no motion is searched, and the whole page is coded again.

| scrolling | mean frame | largest frame |
|---|---|---|
| all frames in layer 0 | 18.4 kB | 226 kB |
| inner frames in layer 1 | 11.7 kB | 105 kB |

The other clips moved by under 10%.

## Speed: 7, and 9 for large frames when it is safe

At speed 7 scrolling ran away with itself on 4 shared cores: a slow frame skipped a capture, the next frame had further
to predict and was slower still, and the rate fell to 18 frames a second. Replaying the clip with captures skipped
by the measured encode times:

| speed | frames/s | Mbit/s | p95 encode | frames with a block under 25 dB |
|---|---|---|---|---|
| always 7 | 26.7 to 28.8 | 2.8 | 65 to 71 ms | 0 |
| 9 for frames guessed over 2 kB | 30.0 | 4.0 | 42 ms | 21 |
| the same, only if the reference is the previous or the last spine frame | 30.0 | 4.0 | 33 ms | 0 |

The bad blocks were specks of text left behind on white. They fell on places 6 and 7 of the tree, the only ones that
descend from a reference that is neither of the two frames that libaom compares with. The third row is what runs,
with a threshold of 4 kB. It costs 40% more bytes while scrolling and 20% more on a page turn, whose worst encode
falls from 110 to 84 ms. The freeze matters more than the bytes. One flaw is left: in a plain chain, three of six page
turns had a block of 19 to 23 dB for one frame. It did not occur under the tree, and its cause is not known.

Tried and dropped: one tile instead of two (20% fewer bytes when scrolling, but 29.4 frames/s and a p95 of 53 ms);
four tiles (26% more bytes, no faster); 128-pixel superblocks (slower); no palette in inter frames (1.6 dB worse);
no CDEF (no faster).

## The quantizer is ours

libaom's rate control aims at a mean, and a lecture is mostly still with rare bursts. Its quantizer is pinned for each
frame instead, from a leaky bucket: 32 while the backlog is under 0.15 s of the cap, rising to 63 at 0.55 s. The bucket
first drained at 80% of the cap. On moving noise that passed the cap by 3% in some seconds, so it drains at 70%.

Sharpening is just a finer quantizer on a still picture: one frame at 16 took a page from 44.2 to 49.8 dB for 52 kB.
It went to 20 in two steps, and only on spine frames, since whatever an inner frame adds is lost at the next spine
frame. It first stepped from the reference's quantizer. That would have let an anchor from an older, coarser frame
blur the picture again, so it stepped from the last spine frame's.

## Guessing a frame's cost

The core wants to know of a page turn before it chooses the reference. Pixel differences cannot tell it: a page
turn and a scroll step both differ by about 45 million, and cost 150 kB and 5 kB. So up to 96 changed blocks get a
small motion search, and what is left of them is scaled to the rest. That takes 0.3 to 2 ms. In a chain the median
guess was 1.05 of the real size for page turns, 0.86 for scrolling and 0.82 for film; for single keystrokes it is far
too low, which does no harm. Eight frames apart it is up to 2.5 times too high.

## Join keys are slower than expected

100 ms had been assumed. They took 200 to 500 ms, and the first settings tried did not help much: without the palette they were 12 to 76% larger
and no faster, and eight tiles saved about 15%. A page that was coded as an inter frame makes a far larger lossless key
(590 kB) than one from a shared key (157 kB), presumably because its noise defeats the palette. The synthetic codec
charged 100 ms a join key and 0.25 ms a kB; it now charges 300 ms for any key and 0.5 ms a kB.

## Captures follow the input

A timer that samples the newest picture 30 times a second adds half a period of delay, on average. So each period had a
window, and a picture was captured as it came. But the first picture is always slow, the later ones then came before
their windows opened, and each waited: 38 ms from capture to encoded frame, of which encoding was 12. Now a window
is two periods wide, and a picture that is still too early gives way to the next. The same run takes 21 ms.

## Sound over SRT was 58 to 88 ms late

Probing a live input holds back its first seconds, so it is not probed. Then FFmpeg stamps only the first AAC frame of
each MPEG-TS packet, and the others had been given a picture's length, 33 ms instead of 23. They now follow on by their
decoded length. A test of flashes against beeps found this; one that counted packets would not have.

## Where the time goes

On shared cores scrolling and film fell to between 21 and 27 frames a second, and join keys took up to 1.2 s. The guess was
that libaom's threads wait on each other row by row, so that one that is preempted stalls all four. It was wrong. On 4 vCPUs
shared with four busy loops, a scrolling frame took a median of 32 to 37 ms as shipped, 33 ms with four tiles and no row
threads, and 37 to 41 ms on two threads. It needs 30 to 37 ms of CPU, and on free cores it took 10 ms. The profile is flat, with no
function over 5%. Of the live encoder's CPU while scrolling, libaom has 65% and the conversion from RGB 12%.

A key's profile is not flat. Even at speed 10, libaom tries every intra mode in full on each small, detailed block, which is
all of the text. Milliseconds of CPU, on one thread, one run each:

| intra modes left out | shared key: pages, typing, film | join key: the same | size of the pages' key |
|---|---|---|---|
| none | 330, 950, 500 | 460, 870, 560 | 59 kB |
| diagonals and angle deltas | 200, 520, 290 | 370, 600, 430 | 60 kB |
| those, smooth and filter intra (what runs) | 170, 440, 290 | 410, 540, 450 | 59 kB |
| those, Paeth, the edge filter and chroma from luma | 150, 370, 240 | 330, 460, 380 | 74 kB |

Large frames that may not take speed 9 now take 8, which lacks the shortcut that leaves stale blocks. On four scrolling
recordings that changed the p95 of a frame by -11%, -10%, -8% and +1%, and the bytes by under 2%. Speed 8 for all large
frames saved 14 to 20% of the bytes and gained 1.7 to 2.9 dB, but its p95 was 40 to 65% longer. Naming the reference
GOLDEN, which cures stale blocks in libaom 3.14, gave a stream that dav1d refused in 3.6. Scrolling's worst block varies from 18
to 30 dB with the part of the page that is recorded, under the old settings as under the new.

## Files as people have them

Thirty-odd files were made as phones, cameras and recorders write them, and their last pictures looked at side by side.
Odd sizes, 10 bits, 4:4:4, full range, BT.601, a variable frame rate and 5.1 sound were right. The table below has what was
not. One was unexpected: 4 s of 4K at 60 frames a second in BT.601 took 7.5 s, with 13 holes in the sound. Every picture was
converted, though half are never captured, and a late recording pauses. A picture now waits for the next one to tell
whether it will be seen, and the file takes 4.4 s. Dropping by a picture's own lateness would have been simpler, but would
lose the last picture of a burst, which a screen recorder then leaves up for seconds.

## What the code assumes of its libraries

| assumption | source | verdict |
|---|---|---|
| decoded frames are upright, progressive and SDR | FFmpeg 5.1: only its own tools apply the display matrix | wrong; now libavfilter corrects them |
| a frame carries its aspect ratio | a Matroska file whose container alone says 16:9 | wrong; the stream's now comes first |
| the resampler mixes any channels | a file of 10 unplaced channels | wrong, and silent; they are now mixed evenly |
| timestamps only step back | `AVFMT_TS_DISCONT` | wrong; a leap froze the picture for its whole length |
| `tls_verify` covers the whole input | `ffio_copy_url_options`, `hls.c`, `dashdec.c`, `rtsp.c` | wrong; HLS is now verified, and the rest refused |
| `?listen=1` makes RTMP listen | a sender was refused | wrong; it is an option only |
| a path is only a path | image names with `%20d`; absent files with a colon | wrong; fixed |
| a decoder refuses what is encrypted | a CENC file gave grey pictures | wrong; it is now named |
| UDP binds the URL's host only with `localaddr` | `udp.c` | right |
| a local playlist cannot reach the network | `file.c`'s default whitelist | right |
| speed 9 leaves stale blocks, and 7 and 8 do not | libaom 3.6 `speed_features.c`, `part_early_exit_zeromv` | right |
| every size streamed fits level 5.0 at 30 frames a second | libaom's `set_bitstream_level_tier` | right |

## What is not settled

Scrolling needs a whole core of libaom's time, so it misses 30 frames a second wherever the encoder's cores are contended.
With its 4 vCPUs shared, at a load average near 30, `bench/av1/run.sh` scrolled at 28.6 frames a second. A frame took a median of
29 ms and at most 150, and typing's keys 450 to 490 ms: more than the synthetic codec charges. On free cores it charges enough.
