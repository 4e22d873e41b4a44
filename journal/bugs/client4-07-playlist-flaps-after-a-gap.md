# After one gap in a live playlist, its presenter was called disconnected again and again

**Found by** an independent test of the inputs on real processes.

**How it showed.** After an absence of 8 s, the state flapped at most segments, with holes in the sound.

**Cause.** What was in hand was never won back, and the second of silence was counted from the start of the wait for a segment.

**Fix.** That second counts from when all has been played. A list that has run dry stands 2 s longer, and goes back to its old delay only if most of a segment would then be in hand.

**Test.** `Timeline.ALivePlaylistThatRanDryHasSomethingInHandAgain` and `ALivePlaylistThatBeginsWithOneSegmentPausesOnce`.

**What failed.** The longer pause alone made it worse. The timeline took the next segment for the end of a stall, went back to a delay with nothing in hand, and paused again.
