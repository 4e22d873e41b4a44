# An HLS part whose lists of pictures and sound differ in length

**Found by** an independent test of the inputs' fixes, as in8/04.

**How it shows.** A packager is killed between the segments of its two lists. If they differ by under 3 s, the longer track's tail is dropped with no word in the log. That came with the cure of client7/06; before, it was played out of step.
If they differ by more, client7/06 remains: a recording of 36 s took 48 s.

**Cause,** by reading. The slack in `rendition_joint.cpp` is under one segment.

**Open,** with no test, and no cure was tried.
