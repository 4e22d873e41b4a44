# A stale request took effect after a later one

**Found by** independent tests of the control service and the connectors, and a review of the design.

**How it showed.** A stalled control host booked a removed lecture again, and ended one that its presenter had resumed.

**Cause.** Control ran every queued request, however long ago its caller had left. One queue served hosts, questions and changes.

**Fix.** With the database's lock held, before a change and again before its commit, control asks the kernel whether the caller has hung up, and checks the caller's timeout by its own monotonic clock. A caller who still waits cannot have had a later change confirmed. The commands send an `Idempotency-Key`, which is stored with the answer. Questions, changes and hosts each have a queue. An exception in a deferred answer now gives 500, where it would have ended the process.

**Tests.** The caller who gives up and the repeat in `operations.kept_changes`, and `operations.timetable_model`. The deferred exception has no test, since no input is known that throws one.

**Not taken.** A deadline by the wall clock, which would make every command depend on two clocks.

**Cost.** Two more connections to the database for each control host, and a table `requests`. A client that closes its sending side before the answer has its change refused.
