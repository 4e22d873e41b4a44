# An HLS part whose lists of pictures and sound differ in length

**Found by** an independent test of the inputs' fixes, as in8/04.

**How it shows.** A packager is killed between the segments of its two lists. If they differ by under 3 s, the longer track's tail is dropped with no word in the log. That came with the cure of client7/06; before, it was played out of step.
If they differ by more, client7/06 remains: a recording of 36 s took 48 s.

**Cause.** The opening at the joint replaced the old one as soon as the first list came there. And each list's joint had to lie within 3 s of what had been read, counted from one list's last joint.

**Fix.** The old opening is read on, with the first list discarded, until the others come to the joint too. Each list is measured from its own last joint, and may be 15 s longer, as long as one of them fits.
No tail is read after a short step back, since the longer list may have gone back to the end of the others. Those are then beyond the joint, and would be played twice.

**Tests.** `Of/UnequalLists.*` and `PlaylistJoint.WhereTheSoundOverlapsTheNextPartHasNoTailOfPictures`.

**Cost.** At a live joint, the old opening waits for FFmpeg to read the other list again, as it does for any segment.
