# A slow database refused every sign-in after 3 s

**Found by** an independent check with slow disks.

**Cause.** A relay gave each control host 3 s, once, where a sign-in may wait 10 s.

**Fix.** It asks a slow host again until then. Control answers the repeat with the first request's result, since a second write would be as slow.

**Test.** `operations.counted_students`, which holds the database for 4 s.

**What remains.** With the find's 3.5 s for every sync, students are still refused, now after 10 s. A commit of SQLite takes several syncs.
