# A campus lecture's next recording is never played

**Found by** an independent test of the encoders (dean/02). It is open.

**How it showed.** A lecture's recording had played out, and its `input` was changed. Control confirmed that, and no picture came. It showed whenever one agent acted 0.8 s or more after the other, and in none of 8 runs with no delay.

**Cause.** The first encoder to restart hears the old one's end, and takes it for that of its own recording. It then tells the second. A hall's rule, to stop both first, is one that nobody keeps on a campus.

**What was tried.** No fix, for want of time. A place could be told with the plan's `input_changed_at`, and that of another input ignored. That changes the relays' beacons too.

**Test.** None in CI. `tests/finds/dean/02-next-recording-is-never-played.py` shows it.
