# A recording that a server sent in real time was played in a loop

**Found by** an independent test of the inputs on real processes.

**How it showed.** MPEG-TS with no stated length began again at second 0 as "Live", without end.

**Cause.** FFmpeg gives an error for the orderly close of such an answer, and [a download in real time is opened again](client4-12-live-stream-over-http-ends-at-a-reset.md) after an error.

**Fix.** If the new answer begins with the same picture as the last, by its bytes and its timestamp, it is a recording, and the lecture ends. To end at every orderly close would be simpler, but would still replay after a reset, and would end the lecture when a capture box restarts.

**Test.** `WebInput.ADownloadInRealTimeGoesOnUntilItsServerBeginsTheSameAgain`.

**Cost.** The class is told "disconnected" for a moment before "ended". A live server that begins each answer at the same timestamp ends the lecture too, if its screen is exactly as it was at the last opening. A server that codes its recording differently each time is still taken for live.

**Undone, and open as `paced-recording-loops`.** The fix [ended live lectures](in6-01-live-stream-ends-at-a-reset.md), which is worse. The test's last check is expected to fail.
