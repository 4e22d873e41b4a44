# A live stream in HTTP chunks ended for good when its sender was killed

**Found by** an independent test of the inputs on real processes.

**How it showed.** `ffmpeg -listen 1` was killed and was back in 1 s. The class was told "ended", and the input was never opened again.

**Cause.** FFmpeg reports the same end whether or not the last chunk came.

**Fix.** It closes its socket only at a last chunk. So a live download whose socket is still open at its end has dropped. To open every such input again would leave a recording whose server exits "disconnected" for ever.

**Test.** `WebInput.ALiveStreamInChunksEndsOnlyWithItsLastChunk`.

**Cost.** If another connection of the encoder's began while the input was being opened, and outlasts it, a real end counts as a drop.
