# A playlist of MP4 segments lost one at each discontinuity, and showed garbage after a new header

**Found by** an independent test of the inputs on real processes.

**How it showed.** Of three parts of 4 s, the second and third each lost their first second. A part of another size was garbage.

**Cause.** FFmpeg's one demuxer drops a fragment that goes back in time, and skips a second header.

**Fix.** `SegmentWatch` halts the list before either, as before a new codec in MPEG-TS, and the next opening begins there. A new header gets a new decoder.

**Test.** `WebInput.APlaylistOfMp4IsPlayedWholeThroughNewTimesAndNewHeaders`.

**Cost.** Such a list no longer fetches a segment ahead. The lists that are not watched are part of `hls-new-codec`. Byte ranges of local MP4 files are not watched either. That is part of `hls-odd-joint`, and `PlaylistJoint.LosesNoRangeOfALocalMp4` is marked.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
