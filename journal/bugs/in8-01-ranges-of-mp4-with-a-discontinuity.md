# A playlist of byte ranges of MP4 with a discontinuity did not open

**Found by** an independent test of the inputs on real processes. It came with the fix of `client7-02`.

**How it showed.** The encoder gave up after 10 s: "nothing came in time".

**Cause.** `SegmentWatch` read beyond the end of the header's range. FFmpeg's HTTP takes that for a broken download, and tries again for 11 s.

**Fix.** It reads no more than the range has.

**Test.** `WebInput.APlaylistOfRangesOfOneMp4IsPlayedThoughItHasADiscontinuity`. The tests' server now keeps to the end of a range.

**Cost.** None known.
