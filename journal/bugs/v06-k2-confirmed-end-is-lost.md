# A confirmed end was lost with the database

**Found by** the campus's own check under faults.

**How it showed.** The API confirmed an end, the database lost its disk within 0.3 s, and the lecture went on.

**Cause.** The answer came before any host had the end, and the hosts then handed back a bulletin in which the lecture was open.

**Fix.** The end of an open lecture gets 200 only once a host reports that it keeps a bulletin with it. If none does in time, the status is 202, and `lecture end` asks again, and at last exits 1.

**Tests.** The end that outlasts the database in `operations.kept_changes`.

**Cost.** The answer waits for a host's next reports. Scripts must expect 202.
