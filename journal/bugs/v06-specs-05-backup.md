# The manual's backup could leave an empty file

**Found by** an independent test of the databases and the packaged service.

**How it showed.** While students signed in, a quarter of the copies failed with `database is locked`, and left a file of 0 bytes.

**Cause.** SQLite's shell has no busy timeout, and each commit shuts readers out.

**Fix.** The manual's command sets a timeout and uses `VACUUM INTO`, which does not begin again after each commit as `.backup` does. We did not turn to a write-ahead log, with which the old command would work: the one file would no longer be the whole catalogue after a crash.

**Test.** `operations.catalogue_file` takes the command from the manual, and runs it while a writer holds the lock.

**Cost.** Commits wait while the copy is read.
