# The first segment of pictures after a live joint was lost

**Found by** an independent test of the inputs on real processes.

**How it showed.** The sound was listed apart, and had one more segment before the joint. The picture stood for a segment while the sound went on.

**Cause.** FFmpeg moves a live list on by a segment if another's number is one higher.

**Fix.** A live list is no longer cut before the joint, but after the joint's first segment, and FFmpeg begins at its last. So there is no segment to move on to, and the list keeps its own numbers.

**Test.** `PlaylistJoint.LosesNoSegmentWhenTheSoundHadOneMoreBeforeIt`.

**Cost.** One more request for each list.
