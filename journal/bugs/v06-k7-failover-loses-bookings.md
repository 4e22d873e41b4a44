# PostgreSQL's failover lost confirmed bookings

**Found by** reading, and for a synchronous standby by an independent test of clients' records.

**How it showed.** With the primary's sender of its log stopped, a booking got 200, and was gone once the standby was promoted. With synchronous replication, the repeat of a booking got 200 though no standby had it.

**Cause.** Control relied on the commit. By default that waits for no standby, and one that has written nothing never does.

**Fix.** After a change or a relay's attendance, control asks a standby among the URL's servers how much of the log it has, until that covers the commit. That needs no privilege, where `pg_stat_replication` does. The transaction of every change now writes.

**What failed.** The first version waited for the URL's first standby alone. A second independent test showed that one lagging replica then failed every change, even beside a synchronous standby, with `status` green.
Control now skips the wait if the commit was synchronous, turns to the next standby after 0.4 s, and looks every 2 s whether all are behind.
An earlier tester's script then showed that the first command after a failover from a silent primary waited for that one twice, and ran out of time. That command now seeks no standby. Only the script shows this, since a test would rest on timing.

**Tests.** `operations.failover`, on a real pair.

**Cost.** A change waits for the standby, and gives 503 while all that are up are stuck. Each control host keeps three connections to a standby, and one more to the primary. A standby that is silent costs one change 3 s in every 30.

**What remains** is `lost-with-the-database`, with `KeptChanges.ALaterBookingOutlastsARestore` as its expected failure. While a change has one disk, it is either refused or can be lost with that disk. Synchronous replication chooses the refusal.
So what cannot be had is to confirm changes with one disk in reach, and keep them through its loss. A second copy outside the database is possible. It would be replication built again, which PostgreSQL has.
Two other places for a second copy were weighed, and not built:

| option | why not |
|---|---|
| Later bookings in the bulletin | A term has 20,000, which every host would fetch and store at each revision. It would not keep attendance. |
| Each control host plays its confirmed requests again | Two hosts would do so in no order, so an earlier change could undo a later one. A lone host loses them with its disk. |
