# Control exited if its database was down at its start

**Found by** the [check of a campus under faults](../campus-check.md).

**How it showed.** After a power cut only systemd brought it back, and `status` could not name the cause.

**Cause.** The catalogue made its tables in its constructor.

**Fix.** If no server is up, that waits for the first statement that finds one. Control runs meanwhile, with 503 at `/readyz`. A server that is up and refuses, as for a wrong password, still makes it exit.

**Test.** `operations.failing_database`.

**Cost.** A mistyped host shows in the log and in `status`, and no longer as an exit.
