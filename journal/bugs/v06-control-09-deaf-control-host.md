# A control host that was cut off took healthy hosts out of lectures

**Found by** a review of the design, and an independent test of the control service.

**How it showed.** It still heard the ingest host on its own machine, and dropped a relay and moved an encoder.

**Cause.** Hearing any one host counted as being connected, and the helm was kept whatever its holder heard.

**Fix.** It must hear another machine if the campus has two or more others, and else a relay or an agent. The helm's holder stores how many hosts it hears, and one that has heard more for 1.5 s takes over.

**Tests.** `ACutOffControlHost.*`, and the helm in `operations.control_hosts`.

**Not taken.** Asking for most hosts. Control must replace voters just when most of them have died.

**Cost.** If every other machine really dies, nothing opens until they are retired or back.
