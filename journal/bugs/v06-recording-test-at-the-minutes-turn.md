# A test of the recorder failed at each turn of the minute

**Found by** CI: `test_a_hall_records_each_class_apart…` of `operations.recording` gave up waiting for a new copy.

**Cause.** The test was wrong. It makes the note's next write hang, kills the copier, and takes that write to be the one that names the new copy. But the note is also written at each turn of the minute. If that came first, the recorder waited for its disk, as it must, and had no new copy to show.
Begun at seconds 57, 58, 59 and 59.5, it failed each time, and at 5, 30, 45 and 55 it passed. So it failed about one run in fifteen, and CI runs it twice.

**Fix.** It first waits until this minute's note is stored, and 20 s of the minute are left. No assertion or limit changed.
