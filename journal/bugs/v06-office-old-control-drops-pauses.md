# A control host of 0.6.0 erased the pauses of recordings

**Found by** an independent test of control, by reading.

**How it showed.** We stored what such a host would store in a database that it shares. The pauses were gone for good, so a recorder that had missed one would have kept what was off the record.
A relay that got a revision from such a host first also kept it without the cancelled lectures, and told their classes to wait.

**Cause.** 0.6.0 reads a bulletin and writes it again without the fields that it does not know. The cancelled lectures follow from the bookings, but the pauses stood nowhere else.

**Fix.** The pauses also have a row of their own, from which they return in a new revision. A host takes the whole of a revision after a part of it, and never the reverse.

**Tests.** Two in `operations.other_machines`.

**What remains.** A control host of 0.6.0 has its own bugs for the requests that it answers.
