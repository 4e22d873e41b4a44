# After a pause in a sender's sound, the picture froze and speech was lost

**Found by** an independent test of the inputs on real processes.

**How it showed.** The sender sent no sound for 4 s. Then the picture stood for 2.6 s, and the next 4 s of speech were never heard.

**Cause.** FFmpeg's muxer keeps its last bunch of sound until the next comes. That old bunch raised the live delay by the whole pause.

**Fix.** Old sound that comes after over 0.5 s of pictures alone does not move the delay. A sender with long bunches needs that delay, and is known by keeping sound waiting again within 5 s with none missing.

**Tests.** `MutedSender.*` and `SoundPause.*`.

**What failed.** Judging by the length of the wait alone left pauses of under 1.5 s unfixed.

**Cost.** The bunch that was kept back, up to 350 ms, is [too old to be played](in10-01-sound-before-a-pause-is-lost.md).

**What stays open** is `mute-among-long-bunches`. A pause of under 0.5 s, or any pause of a sender with longer bunches than that, still raises the delay for a while. The hole that proves a pause comes only after the old bunch.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
