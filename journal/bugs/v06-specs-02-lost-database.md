# Control stayed on a read-only or silent PostgreSQL server

**Found by** an independent test of the databases and the packaged service.

**How it showed.** After a planned switchover every booking got 503. With a server that stood still, control hung for good, and `/readyz` gave 200.

**Cause.** libpq chooses a server only when it connects, and its blocking calls have no deadline.

**Fix.** Each connection asks whether its server takes writes before a transaction, and before any other statement if it has not asked for a second. If the answer is no, or takes over 1 s, it connects anew. Every statement has 16 s.

**Test.** `operations.failing_database`, with two servers in the URL.

**What failed.** The check had 3 s at first. With the 3 s that a new connection spends on the silent server, the first command after the failover ran out of its 5 s.

**Cost.** One more round trip for each transaction.
