# A cap that bounds each burst

## The problem

Version 0.5.0 kept to its cap only over a second, and could overdraw by another. The manual promised 215 seats on 1 Gbit/s at a cap of 3.2, and the synthetic lecture, whose page turns are 90 kB, agreed.
Real frames reach 206 kB. One of those for 240 viewers fills the link for 400 ms, which is more than viewers have in hand. With 0.5.0's real frame sizes, `scenarios/full-gigabit.json` has 533 freezes in `sim`.

## The bound

`ByteBound` is a bucket of one playout delay at the cap. A frame is charged when it leaves, and not when it is begun, since the link cannot use the time that it took to code. `FrameFitter` makes each frame fit.
A frame that does not is taken back in libaom, by loading the slot's old pixels. It is then tried again, or the capture is put off and the planner takes its plan back.

Keys are outside the bound. A second try of one takes up to a second, and everyone needs one only at the start or a change of size.
The core's own bucket of 1 s stays as it was, so the synthetic codec is no kinder. A frame may also overdraw a full bucket if even plain ground is too large, which takes a cap near 0.1.

## A dense page

The quantizer does little for text, whose bytes are palette maps. This is one turn to a page of prose:

| quantizer | 32 | 40 | 46 | 52 | 56 | 60 | 63 |
|---|---|---|---|---|---|---|---|
| kB | 182 | 159 | 144 | 128 | 115 | 98 | 70 |
| dB | 41.5 | 39.3 | 36.9 | 34.2 | 32.0 | 30.5 | 26.0 |

At 60 letters have coloured specks, and at 63 grey blocks cover some of them. So we built five ways. The losers are in [a patch](byte-bound-other-turns.patch), chosen by `HF_TURN`.

| way | freezes, on three seeds | worst gap, ms | median delay, ms | largest frame, kB | what a student sees |
|---|---|---|---|---|---|
| **two parts, the lower blank** | 0, 0, 0 | 156 | 239 | 95 | The top at once, and the rest about 200 ms later. |
| a later turn: the first part is decoded and not shown | 937, 995, 1,008 | 420 | 239 | 88 | The old page stands 200 ms longer, and so does a camera or a film on it. |
| whole and coarse | 0, 1, 0 | 197 | 239 | 90 | A blotchy page, until it has been sharpened. |
| whole, overdrawing, with a playout of 320 ms | 11, 37, 7 | 278 | 319 | 182 | A clean page. |
| whole, within the bound of a playout of 500 ms | 0, 0, 0 | 174 | 499 | 196 | A clean page, and twice the delay all the time. |

Two parts with the old page left below (`halves`) has the later turn's bytes, and was not run apart. It shows text from two pages as one.

We chose the blank lower part. It has no freeze and adds no delay, nothing false is on the screen, and a reader begins at the top. A student can see it. The last row needs only `playout_ms = 500`, so it stays open to an operator.

A later turn would look best on a bare slide, where its freeze cannot be seen. To hide it from the count, by repeats of the old page, needs a frame with two references, or inner frames that hang on an older spine frame. We did not build that.

## On a full link

The figures above are from `sim scenarios/full-gigabit.json` with the patch, which replays the real codec's frame sizes, and charges a frame's time again for each further try. It leaves out the wait of up to 50 ms for room.
The clip is `make_lecture.py t --seed 11 --seconds 24 --only typing dense_slide reading slide dense_slide film dense_slide slide`, looped for 62 s. With the patch, `av1_bytes_bench` writes the trace to standard error, and `HF_TRACE` names it.

The ordinary lecture of seed 7, which was not used for tuning, had 1, 0 and 0 freezes in 110 s. The one was a gap of 240 ms for one viewer on a weak radio, in a scroll.

One `trial` with the live encoder, at a load average of 72 on 32 vCPUs, admitted all 240 and says nothing more: the encoder was starved, and made 15 frames a second even of still slides.
`operations.bound` does show that the live encoder keeps to the bound. Version 0.5.0 fails it with a frame of 131 kB.

## What it costs

These are from `av1_bytes_bench` at a cap of 3.2. The PSNR is the mean of each frame's, and then that of the mean error.

| clip | | Mbit/s | largest frame, kB | worst 233 ms, kB | dB | frames a second |
|---|---|---|---|---|---|---|
| the lecture of seed 7 | 0.5.0 | 0.39 | 159 | 235 | 50.2; 43.6 | 30.0 |
| | bound | 0.36 | 88 | 163 | 49.4; 40.3 | 29.9 |
| reading with scrolls | 0.5.0 | 1.62 | 125 | 241 | 41.1; 36.4 | 30.0 |
| | bound | 1.41 | 79 | 170 | 39.8; 34.5 | 28.9 |
| hard scrolling, then full-screen film | 0.5.0 | 2.67 | 154 | 254 | 36.6; 30.2 | 30.0 |
| | bound | 2.61 | 92 | 165 | 36.4; 29.4 | 29.4 |

Of the lecture's 3,600 captures, 11 were put off and 3 were coded twice. The mean error also pays for seven frames with a blank part.

## What failed, and wrong guesses

- We expected a tight search of the quantizer to make a whole page fit and look well. The first table ended that.
- **Sharpening in bands,** with the rest copied from what viewers have. After a scroll the source is still settling, so nearly every block counted as changed, and an empty band cost 187 kB.
  Smaller steps of the quantizer need no new picture, and mend the worst blocks first. Reading went from 36.9 dB to 39.0, together with the next change.
- The guess of a change is far too low for text that H.264 has smudged: 31 kB guessed, and 262 made. The fitter now learns the ratio. Before that, one frame took up to six tries.
- A scroll that had just stopped passed for a new page, and was blanked. A new page must now come in one capture, with no scroll.
- Steps of at least 12 in sharpening missed on most dense pages. With 1/26 of the page's cost for a step none missed, but reading fell to 37.5 dB. It is 1/30.
- The quantizer's thresholds, in bursts: 0.42 and 1.33 gave 39.5 dB in reading, 0.6 and 2 gave 39.3, and 0.5.0's gave 38.7, all with those large steps. The first let a pointer leave a trace beside a film, so they are 0.6 and 1.5.
- With those thresholds the first key's bytes made the next edits so coarse that typed marks were lost. Keys no longer count, and an edit ignores the backlog.

## The reserve and the default cap

A seat now reserves 1.25 times the cap, and not 1.45, which by itself gives 16% more seats. The default cap of 3.2 in place of 8 gives 2.5 times as many. `bench/seats/full_link.py` holds all checks at 1.25, on every kind of link.
It costs delay on a link that is full at the cap: the median for an audience that is all far went from 395 ms to 541, and that of `egress-full.json` at a playout of 64 ms rose to 229, past its test's limit of 224.

The cap is chosen from the file, when an encoder starts, so both encoders agree with no message. Saved scenarios that would have moved state a cap of 8.

## Freezes with the live encoder

On an idle host, `trial scenarios/full-gigabit.json` had 11, 0 and 1 freezes, with the lectures of seeds 102, 103 and 101. All were on weak links, and the worst gaps were all at page turns.
The replay in `sim` had hidden the cause. A page takes 105 to 160 ms to code on eight threads, and once took 268. It then takes up to 185 ms to cross the full link. So it is late before any packet is lost, and one outage of a radio makes a freeze.

| cure | verdict |
|---|---|
| libaom's speeds 9 and 10 for a page | No clear gain: 166 to 418 ms of CPU, against 271 to 401. |
| a smaller bound | Not built. Pages of 71 to 88 kB would come in parts, even for a class of ten. |
| repeats of the old page while the new one is coded | Not built. The count would fall, and a student would see just the same. |
| **a playout of 320 ms with the bound of 240** | Chosen, for a class that does not fit its links with a relay lost. |

With it, six trials of those lectures had 2 freezes in all, where three had 12. That is weak evidence: 11 of the 12 came in one run, whose host was busier and coded a page slowly.
The bound now grows only with a playout of over 320 ms, and at 500 it is 168 kB.
