# One version of each capture

0.3.0 coded each capture up to three ways, so that a near viewer could take a cheaper chain in place of the tree. That doubled the traffic between servers, took a libaom
encoder for each version, and led to [wrong pictures](av1-right-pixels.md). A second version was to stay only if it saved viewers over 15% on real content.

Commit 9e18804 is the last with versions in the codec, and has the bench that measured them: the real planner, a cap of 8 Mbit/s, and a viewer who *always* gets the chain. No real viewer does
better, and far ones gain nothing. The figures are Mbit/s, and do not depend on the machine.

| clip | through x264: tree | chain | saved | lossless: tree | chain | saved |
|---|---|---|---|---|---|---|
| typing | 0.08 | 0.09 | none | 0.06 | 0.06 | none |
| slides | 0.45 | 0.45 | none | 0.40 | 0.41 | none |
| photographs | 0.67 | 0.71 | none | 0.56 | 0.56 | none |
| film on a slide | 0.82 | 0.70 | 15% | 0.81 | 0.70 | 14% |
| full-screen film | 2.53 | 2.36 | 7% | 2.55 | 2.38 | 7% |
| scrolling photographs | 0.97 | 0.77 | 21% | 0.95 | 0.75 | 21% |
| scrolling code | 1.47 | 1.22 | 17% | 1.20 | 0.99 | 18% |
| scrolling under a pointer | 1.93 | 1.59 | 18% | 1.19 | 0.96 | 19% |
| scrolling prose | 4.77 | 4.04 | 15% | 2.31 | 1.86 | 19% |
| scrolling sideways | 5.40 | 4.93 | 9% | 1.85 | 1.47 | 21% |
| all ten | 19.09 | 16.86 | **12%** | 11.88 | 10.14 | 15% |

PSNR differs by at most 0.3 dB. Half of these clips scroll for much of their length, which no lecture does, and slides and typing save nothing. So one version won.

The synthetic codec had promised far more, since its tree costs 1.3 to 2.5 times its chain. In AV1 both share the spine frames, and the tree's leaves take a coarser quantizer.
