# Half a second of 404 could still cost a segment that was listed

**Found by** an independent test of the inputs on real processes.

**How it showed.** At some phases of a list of five segments, 2 s were left out.

**Cause.** By the time that all in hand had been played, the last played segment had left the list. So the search found no played key, and passed over the next one too.

**Fix.** It also ends at a key that is stamped within 0.5 s of the last packet played.

**Test.** `DroppedPlaylist.SkipsNothingIfWhatWasPlayedIsNoLongerListed`.
