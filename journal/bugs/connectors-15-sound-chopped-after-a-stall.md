# After a stall, most of the sound was thrown away for 3 to 5 s

**Found by** an independent test of the inputs.

**How it showed.** After a stall of 2 s, the class got 20 ms of sound in every 100.

**Cause.** No frame was held for over 1 s after it was read. While that limit ruled, all frames of a bunch got one instant, and the packer dropped all but the first.

**Fix.** The limit is gone, so every frame is placed by the one origin. Its other jobs moved. `Splicer` closes a leap of over 2 s in a live sender's timestamps, and a decoder's backlog counts from when a picture was due.
Silence counts as a lost presenter only once nothing is left to play.

**Test.** `Timeline.AStallIsOnePauseAndThenTheOldDelay`.

**Rejected.** The same limit on the origin would swing it to and fro when the two tracks, or a sender's bunches, are over 1 s apart.

**Cost.** For 2 to 4 s after a stall the class is behind by the whole stall, where it was behind by 1 s.
