# One failed request ended a live HLS lecture

**Found by** an independent test of the inputs on real processes.

**How it showed.** A 503 for the playlist ended the lecture, and one for a segment left it out with no word. The delay from a stall stayed for good.

**Cause.** HLS was always a recording. FFmpeg's demuxer reports any failure as the end, and skips a segment that fails.

**Fix.** A part is asked for again for 11 s after a 5xx or a network error, and one that is lost is logged. A live playlist that fails is disconnected and opened again.
Once its segments come early again, the pauses of a stall are undone.

**Test.** `WebInput.ASegmentThatFailsOnceIsFetchedAgain`, `ASegmentThatIsMissingIsNamedInTheLog` and `ALivePlaylistThatFailsIsOpenedAgainAndEndsOnlyWhenItSaysSo`, and `Timeline.ALivePlaylistKeepsItsSegmentsInHandAndShedsAStall`.

**Rejected.** A network's timeline keeps the least delay, so segments that come a second early or late would each be a pause or a cut.
Waiting for a segment within 1 s of the earliest took 30 s, since a stall shifts the phase of polling.
