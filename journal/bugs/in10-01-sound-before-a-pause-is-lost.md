# The sound just before each pause is lost

**Found by** an independent test of the inputs' fixes on real processes. It is a regression of [the cure for pauses in the sound](client9-06-pause-in-the-sound.md).

**How it shows.** A sender of MPEG-TS sends sound only while someone speaks. With 0.4 s of sound in each second, about 7 of 10 s are heard. With 1.2 s in each 2 s, 13.7 of 14.4 s are. Before the cure both played whole.

**Cause.** FFmpeg's muxer keeps its last bunch, up to 350 ms, until the sound goes on. `SoundPause` does not let that bunch raise the live delay, so it comes after its time.

**Not fixed.** It was found too late for an attempt. The cure stays, since the old bug was worse from pauses of 1 s on: with 4 s of sound in each 6 s, 10.3 of 16 s were heard and the picture froze, where now 15.5 s are heard.

**Test.** `SoundPause.LeavesTimeToPlayTheEndOfEachPhrase` is marked as `sound-before-a-pause`.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
