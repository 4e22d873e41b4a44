# A live playlist that was opened again skipped a segment

**Found by** an independent test of the inputs on real processes.

**How it showed.** Half a second of 404 cost the class a whole segment that the server had all the time.

**Cause.** What is in hand is played out first. By then the next segment is the fourth from the end, and FFmpeg starts at the third.

**Fix.** If the first key of a new opening is not one that was played, the list is opened seven segments from its end, and searched up to that key for the place where it stopped.

**Test.** `DroppedPlaylist.SkipsNothingThatCameMeanwhile`.

**Cost.** After an outage the class can be up to four segments further behind. A longer outage still skips.
