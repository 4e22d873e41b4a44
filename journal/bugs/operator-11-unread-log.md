# An unread log hung a relay

**Found by** an independent test of the operator's tools.

**How it showed.** With standard output full, as under a stalled journal, the relay stood still when it first attached, and ignored SIGINT.

**Cause.** `announce` wrote on the caller's thread.

**Fix.** Standard output has a writer thread like that of the log. It is a second one, so that a stalled log does not hide the ready line from whatever started the server.

**Test.** `operations.stalls`, `test_nobody_reads_its_output`.
