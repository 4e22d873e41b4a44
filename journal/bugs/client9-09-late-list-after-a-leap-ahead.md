# A late list lost its sound after a clip whose timestamps leapt ahead

**Found by** an independent test of the inputs on real processes.

**How it showed.** The sound was listed apart, and 0.7 s late. After the clip there was no sound, under "Live", and no end.

**Cause.** Nothing is opened at a leap ahead, so the clip's start was not known as a joint that had been passed. In the late list it passed for the clip's end.

**Fix.** An opening at a live joint counts only if both tracks begin within its first half second, and is else tried again for 3 s. Numbers of discontinuities would not do, since FFmpeg's packager writes none.

**Test.** `PlaylistJoint.IsNotTakenForTheOneBeforeItInAListThatIsLate`.

**Cost.** A part whose sound really begins later than its pictures is read 3 s late. A clip of one segment is skipped if a list is later than that segment.
