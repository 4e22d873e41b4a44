# Some students could never sign in on a database in LATIN1

**Found by** an independent test of the databases and the packaged service.

**How it showed.** A name with Ł failed every launch of its batch.

**Cause.** The server could not convert the text, which counted as a failing database.

**Fix.** Control refuses such a database, and names the cure. Passing the bytes through unconverted would have spoiled the rows that exist.

**Test.** `operations.failing_database`.

**Cost.** Such a campus must move its database before it upgrades.
