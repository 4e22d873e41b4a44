# A playlist of byte ranges showed its first segment in place of every other

**Found by** an independent test of the inputs on real processes.

**How it showed.** It took a discontinuity in the list, and a first read of under 1316 bytes of an answer.

**Cause.** [Hashing a segment's start](in5-06-signed-playlist-loops.md) read beyond FFmpeg's buffer. The seek back then asked the server for byte 0 of the file, not of the range.

**Fix.** The missing bytes are added to the buffer, so there is no seek.

**Test.** `WebInput.ByteRangesAreEachPlayedWhenTheirFirstBytesComeAlone`.

**Cost.** None known.
