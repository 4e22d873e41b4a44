# A sound check cost the recording of a lecture

**Found by** an independent test of presenters.

**How it showed.** A sound check of 6 s by SRT was off the record. The lecture began by RTMP 10 s after `--record`, and was not recorded.

**Cause.** A call whose stamps [go on from the last one's](../dating-late-inputs.md) may bring that one's queue. FFmpeg's MPEG-TS begins at 1.4 s, and the ingest began each RTMP call's at 10 s, which seemed to go on from it.

**Fix.** The ingest begins at 12 hours. Stamps that gain over 10 s are a new sender's, and so are those that begin within 3 s of the last one's beginning. That was 1 s, which took FFmpeg for the queue of a program that begins at zero.

**Test.** `SenderClock.TakesNoLectureForTheQueueOfASoundCheck`.

**A sender whose first calls fail** (warden/03) begins at a later stamp, and a second test lost a whole recording so. The last sender is now forgotten after an SRT goodbye (`SenderClock.ExpectsTheQueueOfABrokenCall…`). A program that hangs up, and then calls again with a queue, now counts as live from its first packet, so a recording can keep private seconds (`queue-after-a-goodbye`; `SenderClock.KeepsTheQueueOfAProgramThatHungUp` is expected to fail). A second reader saw that, and it was not shown on real processes. The two senders look alike. The fix stays, since a sound check is plain use and cost a whole lecture.

**What remains.** With no such goodbye, two senders whose stamps follow on by chance still look like [one that froze](v06-curtain-freeze-or-queue.md).
