# A restored control service moved a pause that a recorder had missed

**Found by** an independent test of pauses under faults.

**How it showed.** A recorder was cut off from control through a pause. Control was restored, and heard that recorder before the other hosts. The recorder kept and served the whole pause.

**Cause.** It took control's "nothing new" as proof that no pause had begun. The fix of annals/03 doubted that only in a recorder's first minute with a lecture.

**Fix.** A recorder cannot see a restore, but it sees the break in control's answers. After a break of over 1.5 s, `Assurance` takes no proof from them for a minute, and pauses are placed by their dates. The proof from before the break stays.

**Cost.** In that minute, a step of control's clock can move a pause back as far as the break. Each further break begins the minute again.

**Test.** `Timekeeper.PlacesAPauseThatItMissedLate…`.

**What is left,** from reading the code. The pause is still misplaced if no host that knows it reaches control within that minute. So is one that began with the newest bulletin, at a recorder that was started after the restore.

The case that showed the bug now keeps nothing private. One run in which control got an empty disk, and no snapshot, still counted 9 private frames of 2,194 in the archive. None was served. We have not found why.
