# A playlist's change of codec was missed if a segment's first bytes came alone

**Found by** an independent test of the inputs on real processes.

**How it showed.** With a first read of under 564 bytes, that part had no pictures.

**Cause.** The tables were looked for in the first read alone.

**Fix.** They are looked for once seven packets have come.

**Test.** `WebInput.ANewCodecIsSeenThoughASegmentsFirstBytesComeAlone`.

**Cost.** None known.
