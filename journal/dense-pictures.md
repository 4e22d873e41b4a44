# A picture that fits any room

## The problem

A [dense lecture](dense-seats.md) gets 3.5 kB for each capture, and a window of 45 kB. A page of prose takes libaom 150 kB, and 70 at its coarsest, where it is [blotchy](byte-bound.md#a-dense-page).
libaom cannot be held to a size either: each try of a page takes 100 ms, and a miss costs captures. A prototype fed it doctored pictures, with text in two shades. It reached 45 dB in 2.2 s, kept 75% of a scroll's words,
gave film 36.9 dB at 23 frames in its worst second, and froze viewers in a trial, behind frames that took up to 290 ms.

**The limit.** About 7% of a page's pixels lie on the edges of strokes. For 45 dB each needs some 3.3 bits, and the strokes' shapes need 45 kB more, so a page is about 155 kB (calculated). That is 1.05 s at 0.85 Mbit/s.
A first look that is thrown away adds its 50 kB, which makes 1.5 s.

## The design

The encoder writes the page's AV1 tiles itself (`src/media/av1/dense/`). It already wrote still tiles and spliced libaom's into them.

| question | choice | why |
|---|---|---|
| How is a size kept? | The *painter* codes cells of 32 pixels in order, and reads the coder's count of bytes before each. | It needs no second try, and any content can end in cells that cost nothing. |
| How is the syntax kept short? | One block for each cell. A still cell and a moved one name the same slot by two names. | Each name then has one vector, so AV1's search for candidates comes down to four neighbours. |
| What is a first look? | A palette of ink and ground. | One window holds most of a page. |
| How is it sharpened? | By a residue with the identity transform, and a DCT for photographs. | It can stop at any cell. The page has then taken 165 to 195 kB. |
| Who codes a film? | libaom, as one tile round the largest. | The painter has no search for motion. The frame's filter is turned off for the painter's names, so that text is never deblocked. |
| And one that fills the screen? | The same at half the size, by `frame_size_override_flag`. | AV1 scales a reference of another size, so it needs no key, and each frame may choose. Its join key is 180 kB and not 400. |
| What is the encoder's picture? | Whatever dav1d makes of the frame. | No model of the decoder can drift. Each frame's palette cells and film are compared with what was meant, and libaom's decoder reads each spliced film. |

These were reasoned away and not built. **Global motion** would need no vectors, but reaches only 64 pixels. **A hidden small frame and a shown large one** would keep one size for players, but a leaf has no slot to hide it in, and
the player's own decoder would scale every frame in plain C. **Super-resolution** halves only the width, and needs another sequence header.

## Results

`bench/av1/floor.py`, on seeds 5201 to 5203, which were not used before. The film is the same in each, and was 720p to begin with.

| | the prototype, at 0.92 | at 0.85 | at 0.7, seed 5201 | target |
|---|---|---|---|---|
| a dense page: words at 0.3 s, % | 99 | 99.7, 99.8, 99.7 | 99.7 | 98 |
| it has 45 dB after, s | 2.2 | 1.7, 1.5, 1.7 | 2.3 | 1.8 |
| the same beside a camera | | 98.8, 98.2, 97.5; 2.1 | 97.8; 3.2 | |
| a scroll's words, % | 75 | 92, 88, 91 | 93 | 85 |
| in its worst picture | | 88, 67, 78 | 86 | |
| beside a camera | | 85, 86, 94 | 86 | |
| full-screen film, dB | 36.9 | 41.6, 41.6, 41.5 | 40.8 | 40 |
| frames in the worst second, noise included | 23 | 30 | 30 | 29 |

No frame passed its room. On a machine at a load of 60 to 90, a frame took 10 ms of CPU on pages, 24 beside a camera, 33 in full-screen film, and 50 with a film on a slide beside a camera. A turn takes 75 ms, half of it in dav1d.
A lecture that is not dense gave the same figures as 0.7.0, to the last digit of `av1_bytes_bench`.

**At 0.7 Mbit/s,** for 1,000 seats, a student reads a page as soon, and waits 0.6 s longer for smooth letters, or 1.1 s beside a camera. Another clip, coded before the last change, kept only 76% of a scroll's words beside a camera.
Nothing in the encoder stands in the way but that wait. The least rate stays at 0.85, since no live class has been tried below it.

## Live

`trial` with a lecture of 60 s and a camera, and 98 viewers on 131 Mbit/s. The encoder, the relay and the viewers shared 4 virtual cores of a busy machine.

| | load | checks | freezes | worst gap, ms | lowest frames a second |
|---|---|---|---|---|---|
| before the gears below | 100 | all hold | 0 | 118 | 27.5 |
| with them | 35 to 55 | all hold | 9 | 193 | 28.9 |
| and a window for the film alone | 130 to 180 | all hold | 0 | 150 | 28.1 |
| and the check of each film tile | 90 | all hold | 0 | 100 | 29.6 |

## What each change gained

Each is on seed 7, unless said.

| change | without | with |
|---|---|---|
| sharpen at the spine's own period, and keep early steps for turns; and stop drawing once the bytes are spent; and give a scroll's bytes to the inner levels that last | 86% of a page's words beside a camera; a scroll 85%, and 73% beside a camera | 94%; 90%, and 84% |
| reserve 1.8 times the guess for the sketch before any cell is smoothed, with a stricter test for text | 94% beside a camera | 97% |
| sharpen at quantizer 26, not 27 (seed 4102) | 44.9 dB after the pass, and 45 at 2.1 s | 46.7 dB at 1.7 s |
| a narrower dead zone | 46.7 dB after the pass, and 47.8 at rest | 46.9 and 47.3; dropped |
| set libaom's last input only in spine frames | 57 ms of CPU with a film on a slide | 50, and 0.2 dB less |

## Wrong guesses, and what is poor

- One step of the quantizer was expected to give 0.5 dB, and gave 1.8. The likely cause is that the levels then fall on the shades between this ink and this paper, so other pages may gain less.
- libaom's vectors point out of its window, where a decoder finds other pixels. The first design fell back on the painter then, and a film on a slide fell to 26 dB for those frames. Such a film now gets a margin.
- **Frames that were not AV1.** Such a vector is also clamped differently, and the rest of the tile is then misread. dav1d shows something, and a comparison within a tolerance let it pass: once in 300 frames of scrolling beside a camera. Only a run of the tests on libaom 3.6 found it. libaom's decoder now reads each such tile on a thread of its own, in a frame 128 pixels larger (the whole frame doubled the CPU beside a camera), and the benchmark compares both decoders. The figures of CPU above are from before that.
- A film that began beside a camera inherited the camera's window, and the two took 58% of the screen. Setting libaom up for that twice made a frame of 250 ms, the likely cause of the 9 freezes above. With a window of its own the worst frame is 82 ms, and the picture is 1.4 dB worse.
- Firefox gives a halved picture the stream's size to be shown at, and Chromium its own. Both draw it right, with the player of 0.7.0 too.
- A large photograph shows its cells for up to 2 s, since nothing deblocks them. A second film is coded with no motion, so a face beside a film is smeared while it moves.
- An anchor goes back to the common frame, and what was sharpened since is painted again. None came in a trial of 98 viewers.
- The key of a new size is plain paper, so that it fits. [Join and merge keys](dense-keys.md) were at first left as they were.
- **The benchmark's first slide was free,** since it came in the first key. Now it is painted, and the turn comes after 5 s and not 1. A turn 1 s after another had 70% of its words at 0.3 s, and beside a camera, in a slide that was still being sharpened, 44%.
- **Beside a camera, 45 dB still takes over 1.8 s:** 1.6, 1.9, 2.1 and over 2.5 s on four fresh pages. By 1.8 s the floor has carried 235 kB. The camera and a moving pointer take 20 to 38 kB in the inner frames, and the densest page took 220 in the spine. Only a cheaper page would cure it.

## Short of cores

The same coder serves a lecture whose frames outlast their captures (`gearbox.h`). It shifts down once they are 170 ms behind, counting at most 60 for any one, so no single page does it.
These are frames a second of `av1_live_bench` at a cap of 3.2, for 10 s and then for 10 s with a join key every 2 s. All had the same 4 virtual cores of a machine at a load of 80 to 110, one run each.

| | one full-screen film | three |
|---|---|---|
| 0.7.0 | 12.7; 14.1 | not run |
| half the size, and one thread in the lowest gear | 28.8; 23.4 | 13 to 20; 13 to 19 |
| **a quarter in the lowest gear, and a quicker look for the film** | 29.8; 29.9 | 20 to 27; 28 to 29 |

Slides beside two films kept 28.7. The first 10 s are worse because the first frames took up to 700 ms each. A standby of 0.7.0 would go on from a smaller frame as if the stream had that size, so the leader
shifts only if the other encoder's hello says that it can follow.

## Next

1. **Letters repeat.** A cell could be copied from a letter that is already sharp, which might halve a page. It needs smaller blocks, and so all of AV1's search for vectors.
2. A window for each film, since the tiles allow several.
