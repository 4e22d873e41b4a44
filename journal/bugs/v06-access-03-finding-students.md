# `revoke` and `student` missed students

**Found by** independent tests of access and of the databases.

**How it showed.** Of 25 students who were given by address, `revoke` named the ids of 10. `student özdemir` did not find Özdemir.

**Cause.** Each text was a query, so only ten were made. Case was left to the database, and SQLite folds only ASCII.

**Fix.** Both read the table once, and fold case and normalize with libunistring. That needs no new column.

**Test.** `operations.shutting_out`.

**Cost.** Control reads every student's row for each of these commands.
