# A live playlist that was opened just after a joint had no sound, or a frozen picture

**Found by** an independent test of the inputs on real processes.

**How it showed.** The sound was listed apart, and an encoder started two or three segments after the timestamps had gone back. One track was dead under "Live", with nothing in the log.

**Cause.** FFmpeg begins each list three segments from its own end, so one began before the joint and one after it. No step back was then ever read.

**Fix.** Each opening of such a playlist looks for a joint that near, and if the lists may lie on either side of it, all begin there.

**Test.** `PlaylistJoint.IsWhereLiveListsBeginThatWouldBeginOnEitherSideOfIt`.

**Cost.** Two more requests at each opening, and a few more within eight segments of a joint. A list that is opened again just there can skip its last segments before the joint.
