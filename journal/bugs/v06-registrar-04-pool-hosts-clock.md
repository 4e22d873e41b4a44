# One pool host's clock put a camera on the air early

**Found by** an independent test of control, and one of clients' records.

**How it showed.** With a pool host's clock ahead, even for 2 s, a room was live and recorded up to 14 minutes before its hour. With a slow clock it was not live at its hour.

**Cause.** The agent went by its own clock.

**Fix.** Control tells every host the campus's time, but only once it has heard enough hosts to know it, and the host runs that on by its monotonic clock. For its first 7 s, an agent that has not been told goes no further than its bulletin's date.

**Test.** `PoolHostsClockTest` in `operations.other_machines`.

**Cost.** An agent that starts while control is down can begin a lecture 7 s late, and then has only its own clock.
