# A full or slow disk held a host's bulletin back

**Found by** an independent test of the control service, and a record of clients' requests.

**How it showed.** A host whose disk had been full stayed failing, with an old bulletin on it. With syncs of 10 s, a relay kept a revoked student in and was called lost, and a recorder lost 18 s of a lecture's start.

**Cause.** The thread that reports stored each bulletin once, before the host followed it.

**Fix.** A thread of its own stores the newest, and tries until it can. The host waits for it at most 1 s, and a recorder 0.1 s. A write that lasts 5 s is reported as a fault.

**Tests.** The disk that hangs, and the one that works again, in `operations.kept_changes`.

**Not taken.** Following with no wait at all. On a sound disk, a host that is killed should come back with what it has told students.
