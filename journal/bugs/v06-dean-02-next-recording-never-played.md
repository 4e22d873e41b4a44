# A campus lecture's next recording is never played

**Found by** an independent test of the encoders (dean/02).

**How it showed.** A lecture's recording had played out, and its `input` was changed. Control confirmed that, and no picture came. It showed whenever one agent acted 0.8 s or more after the other, and in none of 8 runs with no delay.

**Cause.** The first encoder to restart hears the old one's end, and takes it for that of its own recording. It then tells the second. A hall's rule, to stop both first, is one that nobody keeps on a campus.

**Fix.** A place is told with a mark of its input, in the beacon and in the heartbeat, and that of another input is ignored. So is the leader's print of its recording. The mark is a keyed hash of the input. The plan's `input_changed_at` would not do, since after a change and its undoing two encoders of one input may have different ones. A relay of 0.7.0 drops the mark, and a place with none is believed as before.

**Test.** `operations.next_input`, and `tests/finds/dean/02-next-recording-is-never-played.py`.
