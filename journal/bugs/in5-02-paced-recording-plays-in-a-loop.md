# A recording that a server sent in real time was played in a loop

**Found by** an independent test of the inputs on real processes.

**How it showed.** MPEG-TS with no stated length began again at second 0 as "Live", without end.

**Cause.** FFmpeg gives an error for the orderly close of such an answer, and [a download in real time is opened again](client4-12-live-stream-over-http-ends-at-a-reset.md) after an error.

**What failed.** To end the lecture when a new answer began with the same picture [ended live lectures](in6-01-live-stream-ends-at-a-reset.md). No beginning proves a recording, however long.

**Fix.** Nothing is decided by the beginning. `DownloadBookmark` remembers a hash of every packet, and passes over a new answer for as long as it repeats them. Play goes on at the first packet that differs or lies beyond them,
so a recording that was reset half way goes on from there. The class is told "ended" after 5 s of repeats that follow an orderly close, or after a whole repeat, and that is taken back if anything new comes. To give the input up after two whole repeats [ended live lectures](in8-03-title-slide-is-told-ended.md).

**Tests.** `WebInput.ADownloadInRealTimeGoesOnUntilItsServerBeginsTheSameAgain` and `Of/PacedDownload.*`.

**Cost.** The class is told "disconnected" for 5 s before "ended", or for the recording's length if its server ends with a reset.
A server that codes its recording differently each time is still taken for live (`live-or-recorded`).

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
