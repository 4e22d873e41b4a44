# A late input loses the public seconds before a pause

**Found by** an independent test of the recorders. It is open, and 0.6.0 has it too.

**How it shows.** With a live playlist, 6 to 20 s from before `--no-record` are missing.

**Cause.** A pause begins at once, and what is on its way then is dated inside it.

**What to try.** Nothing was built. The pause would have to begin later by a lower bound of the delay, since [the upper bound](v06-doors-03-late-input.md) would let private seconds in. That alone opens two holes. A captioner in the room has no delay, so captions need the old beginning, which takes a second date in the note. And a deletion just after the switch must reach to the new one.

**Test.** `recorder.Timekeeper.KeepsWhatALateInputBringsFromBeforeAPause`, which is expected to fail.
