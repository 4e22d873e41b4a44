# A control host that stopped in a transaction held the others up for 10 s

**Found by** the [check of a campus under faults](../campus-check.md).

**How it showed.** The other host's API gave no answer in time.

**Cause.** The server ended an idle transaction only after 10 s, since booking a long timetable computes between statements.

**Fix.** A host that runs sends a pulse four times a second within a transaction, so the limit can be 2 s. That is less than a relay or a command waits.

**Test.** `operations.failing_database` stops one host while it holds the lock.

**Cost.** A host that stands still for 2 s loses its transaction, and that request gets 503.
