# A presenter who started a live playlist afresh was ignored for 30 s

**Found by** an independent test of the inputs on real processes.

**How it showed.** The presenter died and was back in 2 s, with segments numbered from 0. The class was told "disconnected" for 30 s, and lost 28 s of the lecture.

**Cause.** FFmpeg waits for its old sequence number, and a live playlist had a recording's 30 s of patience.

**Fix.** A live playlist is opened again a second after all that was in hand has been played, but no sooner than twice its longest wait for a segment. The bookmark passes over what was played.

**Rejected.** FFmpeg's warning that the sequence went back. It does not come for a list that keeps all its segments.

**Test.** `WebInput.APresenterWhoStartsAfreshIsShownSoonAndFromTheStart`.

**Cost.** While a list stands, its last three segments are fetched again every 3 s or more.
