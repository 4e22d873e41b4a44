# A hall's first RTMP output was thrown out as a second presenter

**Found by** an independent test of halls' encoders.

**How it showed.** One of a hall's two outputs left out 1.8 s of B-frames, and was hung up on as a second presenter. When the other was switched off, the class had no picture.

**Cause.** The dropped frames closed the ingest host's reader of MediaMTX, and it read the same call again. It had erased the caller's address at the first reading, so the call now came from `::`, which is not its backup's address.

**Fix.** The ingest host [takes RTMP itself](v06-field-125-rtmp-through-mediamtx.md) (52fd9bdc). A call is read once, and has its socket's address.

**Tests.** `operations.ways_in` sends such dropped frames, and demands that each stream is one call. `ingest.AnEncoder.TakesABackupOnlyFromItsPresentersAddress` has the rule of addresses. Only the find's script has both in one run, and it is right at 1b175037.
