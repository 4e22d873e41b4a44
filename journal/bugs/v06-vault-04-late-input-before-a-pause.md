# A late input loses the public seconds before a pause

**Found by** an independent test of the recorders. 0.6.0 has it too.

**How it shows.** With a live playlist, 6 to 20 s from before `--no-record` are missing.

**Cause.** A pause begins at once, and what is on its way then is dated inside it.

Control also takes the lecture from its recorders at once, and they stop listening.

**What failed.** The pause would have to begin later by a lower bound of the delay, since [the upper bound](v06-doors-03-late-input.md) would let private seconds in. A trial began it a fixed 6 s later, which is three of the playlist's segments of 2 s. Each figure is of one run.

| trial | kept of 12 s that ended 2 s before the switch | a caption from 1 s after it |
|---|---|---|
| the pause begins 6 s later | 6.7 s | not kept |
| and the recorder listens for 8 s more | 10.5 s | **in the archive** |

So it was undone. A captioner in the room has no delay, and captions need the old beginning. By reading, there are two more holes. A deletion just after the switch would not reach to the new beginning. And a delay that was noted at the switch is no bound afterwards: it falls when `Timeline` undoes a stall, or a standby that is further ahead takes over.

**Fix.** [Each picture and packet says when it was made](../dating-late-inputs.md). A recorder listens until a picture from after the switch comes, and one that starts during a pause listens again. The script's copy now has all 12.0 s.

**Tests.** `TappedLate.*` and `operations.late_input`.
