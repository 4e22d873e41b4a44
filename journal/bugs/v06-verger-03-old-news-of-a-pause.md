# A slow disk erased what followed a pause

**Found by** the [last check of clients' records](../last-check-of-0.7.0.md). It came with the blanking of pauses, so 0.6.0 does not have it.

**How it showed.** A lone recorder's syncs took 3 s, and recording was turned off for 4 s. None of the 900 later pictures played, and the recording was called `ready`.

**Cause.** The librarian learned of the open pause, and waited for the disk. It then read newer entries, and blanked them by that pause, which had ended meanwhile. A checkpoint went with them.

**Fix.** A pause that the tape has open blanks only up to the moment at which the tape last said so. The tape itself has judged all that came later. The bound moves on with each turn, and goes at the lecture's end.

**What failed.** A further independent test (sexton/01) restarted a cut-off recorder with its clock set back. Its earlier private entries then had dates beyond the bound, and 120 private pictures played. The bound now never lies before the last date that the archive had at the recorder's start.

That test also found [an older half](v06-sexton-01-pause-ends-on-a-slow-clock.md), which the bound does not touch.

That change brought a part of the bug back (cantor/02, a later independent test). The archive's last date was read at the librarian's first look, which on a slow disk came after a whole pause, and 10 to 41 s of public pictures went. That date now counts only if it is still to come. Earlier ones are reached by the moving bound, or by the pause's end.

**Not changed.** An open pause that only a twin has told of has no such bound, since the tape does not know of it.

**Cost.** None that we know of.

**Tests.** `OffTheRecord.OldNewsOfAnOpenPause…` and `AnOpenPauseBlanksWhatAClockThatWasAheadRecorded`.
