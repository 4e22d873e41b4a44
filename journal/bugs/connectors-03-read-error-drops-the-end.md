# An error in reading a recording threw away all that had been read

**Found by** an independent test of the inputs.

**How it showed.** An HTTP connection broke at 95% of a recording of 20 s, and the viewer got none of it. A pipe that gave a minute at once ended the lecture after 30 s.

**Cause.** Only a clean end played the queues out, and the patience of 30 s counted from the last read.

**Fix.** Every end plays out what was read. The patience begins when that runs out. HTTP reconnects at the byte where it broke, if the server takes ranges.

**Test.** `Download.ThatBreaksGoesOnWhereItBroke` and `Download.ThatBreaksForGoodPlaysWhatCameAndSaysSo`.

**Cost.** If a server that takes ranges is gone for good, the last picture stands for up to 30 s before the lecture ends.
