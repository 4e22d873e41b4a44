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
