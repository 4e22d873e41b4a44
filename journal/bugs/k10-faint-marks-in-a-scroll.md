# K10: the scroll denoiser showed faint marks at half strength

**Found by** reading the design.

**How it showed.** While text scrolled, a mark under 48 levels from its ground was averaged with the picture before, which lacked it.

**Fix.** A pixel is averaged only if its shade lies within the range of the nine old pixels round it. So a mark on a plain ground comes whole, however faint, as it already went. No pixel leaves the range of its own neighbours in the input.

**Test.** `ScrollDenoiser.AMarkOnTheGroundComesWholeAtOnceHoweverFaintItIs`.

**Cost.** This is `av1_bytes_bench` at a cap of 3.2 Mbit/s, in dB against the screen as it was before H.264.

| clip | before | now | with no denoiser |
|---|---|---|---|
| 9 pt code | 44.58 | 44.49 | 44.25 |
| prose under a pointer | 42.25 | 42.17 | 41.38 |
| dense prose | 34.08 | 33.70 | 33.20 |
| sideways | 27.13 | 27.00 | 26.68 |

**Open: `faint-mark-in-a-scroll`.** A faint mark that touches a stroke is still halved in its first frame of a scroll. The presenter's codec leaves just such changes, so no filter can tell the two apart.
Removing the denoiser cures it, and was tried: the last column shows that every clip is then further from the real screen.

A second attempt left alone any pixel that had changed N times as much as its block's mean. Single pixels of 30 levels were put on prose that scrolled at 1280x720 through x264, at 1, 2 and 5 Mbit/s.
The gain is that of `ViewersSeeSharperTextThanTheInputHad`, which demands 0.5 dB.

| N | marks that lost 8 levels or more, % | gain, dB |
|---|---|---|
| no such rule | 39, 39, 33 | over 0.5 |
| 48 | 17, 9, 8 | 0.54 |
| 24 | 12, 5, 4 | 0.35 |
| 12 | 9, 3, 1 | -0.33 |

Only 48 keeps the gain, and it cannot see a mark of over 5 pixels. It would have passed the marked test and helped no real mark, so it was dropped. A screen with a mark and one without it
can leave the presenter's codec as the same pixels, so any filter that lessens the smudge in one lessens the mark in the other.

**Its ceiling.** It was closed for a time as lossy coding, and is listed again. Such a mark shows in every frame, at half its strength or more, and is whole once the page rests. `ScrollDenoiser.AFaintMarkThatTouchesAStrokeShowsInEveryFrameAndIsWholeOnceThePageRests` holds it to that.
