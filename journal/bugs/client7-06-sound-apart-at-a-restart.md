# A restart parted sound from picture in a playlist that lists its sound apart

**Found by** an independent test of the inputs on real processes.

**How it showed.** The timestamps started again after T seconds. One track was then dead for T seconds, and after that the other.

**Cause.** FFmpeg reads the list with the lowest timestamp, so the first to pass the joint was read alone.

**Fix.** At a step back, the playlist is opened again, and FFmpeg is given each list's text from that discontinuity on. In a live list that is the last one, and in a recording the one nearest to the length that has been read.
A live list that does not mark the joint counts as dropped, and is opened again as after any failure.

**Tests.** `SoundApart.*`.

**Cost.** It [lost the longer list's tail](in8-04-lists-of-unequal-length.md) at first. A recording whose lists do not all mark the joint, which the standard forbids, plays as before.
That is part of `hls-odd-joint`, and `PlaylistJoint.ThatOneListOfARecordingDoesNotMarkKeepsThemTogether` is marked.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
