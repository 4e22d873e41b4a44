# `host retire` still let the only copy of a recording go

**Found by** an independent test of control and the operator's tools.

**How it showed.** With PostgreSQL a millisecond away, 5 of 20 commands said at once that the only recorder could be stopped.

**Cause.** The list of hosts learns of a retirement a moment after the database. Until then it says nothing of the handover, which the command took for done.

**Fix.** The command passes over a list in which the host is not yet retired.

**Test.** `operations.retire`, which fails without the fix.

**Cost.** None.
