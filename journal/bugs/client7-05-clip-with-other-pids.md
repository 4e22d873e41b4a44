# After a clip with other PIDs, the rest of an HLS lecture was lost

**Found by** an independent test of the inputs on real processes.

**How it showed.** A recording ended after the clip. A live list stayed "Live" over its last picture, in silence.

**Cause.** Only a new stream was turned to, and never one that had been left.

**Fix.** A list that is watched is opened again at any new PID. In any other, a stream that was left is chosen again when it comes back after a silence. To take whichever stream has a packet would swap two sound tracks back and forth.

**Tests.** `ClipWithOtherPids.*`.

**Cost.** In a list that is not watched, the last picture before a clip is lost, and a clip of under a second is still not come back from.
That is part of `hls-odd-joint`, and `PlaylistJoint.IsComeBackFromAfterAShortClipWithOtherPidsInALiveListThatHadNone` is marked.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
