# A slow database refused every sign-in after 3 s

**Found by** an independent check with slow disks.

**Cause.** A relay gave each control host 3 s, once, where a sign-in may wait 10 s.

**Fix.** It asks a slow host again until then. Control answers the repeat with the first request's result, since a second write would be as slow.

**Test.** `operations.counted_students`, which holds the database for 4 s.

**That was not enough.** With the find's 3.5 s for every sync, students were refused after 10 s. A commit of SQLite takes several syncs, and shuts readers out too. The helm began its next write as soon as the last had ended.

**Second fix.** Nobody else writes to a lone control host's database, so it keeps the courses, the coming lectures and the used nonces in memory. After 2 s it answers from those, unless an operator has changed something since it read them. The find's five launches now take 2.2 s and then 0.1 s each. The helm rests between its writes.

A launch must still work only once. So each early answer goes to a file that is not synced, which outlasts a crash. A power cut may lose that, so a login that is older than the machine's boot is refused.

| option | why not |
|---|---|
| SQLite's write-ahead log | A sign-in would still wait behind two other syncs, and a copy of the one file would no longer be a backup. |
| A longer wait | A relay passes eight on at once, so a class would take many minutes. |

**Test.** `test_a_sign_in_needs_no_disk_and_is_used_only_once_even_after_a_crash`, in the same file.

**Cost.** Control reads the coming bookings once a minute and after each change. With PostgreSQL nothing changes: several hosts share its nonces, so a sign-in waits for its commit, which is one sync.

[Later](../the-hour.md) the copies in memory gave way to reading the database, and the 2 s became 0.1 s.

**Still open** with PostgreSQL, as the known issue `slow-sign-in`. Its test in `operations.sign_in` holds up the nonce's write until the launch is answered, and then demands that sign-ins work again.
