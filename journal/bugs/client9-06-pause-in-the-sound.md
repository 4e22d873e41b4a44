# After a pause in a sender's sound, the picture froze and speech was lost

**Found by** an independent test of the inputs on real processes.

**How it showed.** The sender sent no sound for 4 s. Then the picture stood for 2.6 s, and the next 4 s of speech were never heard.

**Cause.** FFmpeg's muxer keeps its last bunch of sound until the next comes. That old bunch raised the live delay by the whole pause.

**Fix.** Old sound that comes after over 1.5 s of pictures alone does not move the delay, unless the bunch before it was long too.

**Tests.** `MutedSender.*`.

**What stays open** is `short-mute`. When it comes, the bunch before a shorter pause cannot be told from a long bunch, which the delay must fit.
