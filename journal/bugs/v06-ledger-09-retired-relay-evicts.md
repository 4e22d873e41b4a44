# Retiring a relay threw its watchers out

**Found by** an independent check of the clients' record.

**How it showed.** 20 s after `host retire`, the running relay closed the seven watchers for whom there was no other seat.

**Cause.** A relay that left a plan drained that lecture with the deadline of a shutdown.

**Fix.** That deadline is put off for as long as it has watchers. If the plan names the relay again, the drain is called off.

**Test.** `HostTest.KeepsAWatcherWhoHasNowhereToGoThoughItsPlanNoLongerNamesIt`.

**Cost.** In a full fleet a retirement can last until the lecture ends.
