# Real AV1 under our own reference tree

The encoder core names each frame's reference and slot, and viewers decode whatever subset reaches them. libaom
allows that, but its real-time mode is written for a chain: several shortcuts assume that the reference is the frame
before. This is how each of those was found, and what was done.

The numbers are from four 300-frame recordings of Chromium at 2560x1440 (pages turning, typing, mouse-wheel
scrolling, a film in a page), with libaom 3.6 on 4 threads, quantizer 32 and a tree of period 8, decoded by dav1d.
Each is one run on a busy machine, so bytes are exact and times are good to about 25%. Current figures are in
[presenting](../docs/presenting.md).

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
It goes to 20 in two steps, and only on spine frames, since whatever an inner frame adds is lost at the next spine
frame. It first stepped from the reference's quantizer. That would have let an anchor from an older, coarser frame
blur the picture again, so it steps from the last spine frame's.

## Guessing a frame's cost

The core wants to know of a page turn before it chooses the reference. Pixel differences cannot tell it: a page
turn and a scroll step both differ by about 45 million, and cost 150 kB and 5 kB. So up to 96 changed blocks get a
small motion search, and what is left of them is scaled to the rest. That takes 0.3 to 2 ms. In a chain the median
guess was 1.05 of the real size for page turns, 0.86 for scrolling and 0.82 for film; for single keystrokes it is far
too low, which does no harm. Eight frames apart it is up to 2.5 times too high.

## Join keys are slower than expected

100 ms had been assumed. They take 200 to 500 ms, and no setting helped much: without the palette they were 12 to 76% larger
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

## What is not settled

The replay above holds 30 frames a second while scrolling, on 4 threads that the scheduler may place anywhere. Pinned to 4
vCPUs that other work also used, the live encoder stayed well under that, while using less than 2 of them. The likely cause
is that libaom's threads wait on each other row by row, so one that is preempted stalls all four. That has not been shown.
