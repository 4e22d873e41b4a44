# A spell of 404 threw away all the rest of a recorded playlist

**Found by** an independent test of the inputs on real processes.

**How it showed.** The server answered 404 for 14 s while a minute was in hand, and the lecture ended at second 78 of 108.

**Cause.** FFmpeg passes over a segment that fails, so it ran through the whole list in a moment.

**Fix.** A closed list's segment is asked for again each second, while over 5 s are in hand.

**Test.** `WebInput.ARecordedPlaylistsSegmentIsTriedAgainWhileSomethingIsInHand`.

**Cost.** A segment that is really missing uses up what was in hand, down to 5 s.
