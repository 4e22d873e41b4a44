# A seek just past a change of the picture's size could hang

**Found by** `browser.recording`, which failed once on a busy machine.

**How it showed.** A paused seek to 12 s never ended. The picture's size changes at 10 s.

**Cause, in part.** We repeated "open the copy later, go to the start, pause, and seek" with nine browsers on four cores. 6 of 209 rounds hung, all at 10 or 12 s. Each had a hole in the browser's buffer after the change, of 40 ms or of nearly a whole segment, which hls.js did not load again. We guess that it places a size by whichever segment comes first, so that two can overlap. That was not traced. An earlier try on idle cores showed nothing in 582 rounds.

**Fix.** If a seek goes on while hls.js has been idle for a second, the player opens the copy again at that place, once. Then none of 214 rounds hung, all of them at those two places.

**Test.** Only `browser.recording`, which shows it seldom. The loop is not kept, since it needs minutes on saturated cores.

**What remains.** The hole can still form. By reading, a student who plays into it loses up to 3 s, and can seek back to them.

**Cost.** Such a seek takes 2 s more.
