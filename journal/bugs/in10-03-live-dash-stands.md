# Live DASH stands if it has no timeline, or if its sound ends first

**Found by** an independent test of the inputs' fixes on real processes. It is no regression: [the cure for live DASH](client9-08-live-dash-repeats.md) is incomplete.

**How it shows.** With `ffmpeg -f dash -use_timeline 0` as the packager, 4 s are played. The picture then stands under "Live" for 30 s, and the input ends with "nothing came in time" while the packager still runs (2 of 2 runs; with a timeline, 5 of 5 played whole).
If the sound ends before the pictures, the rest of those is lost, and the class stays on "Live".

**Cause.** The demuxer gives no new packet. Why was not traced. FFmpeg's probably asks for the wrong segment when it must work out the number from the clock, and waits for the next segment of sound before it reads more pictures.

**Not fixed.** It was found too late for an attempt.

**Tests.** Both `OddLiveDash.*` are marked as `odd-live-dash`. They run in real time, so the bug need not show in each run.
With a timeline, the same rig reads to the end.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
