# ops1/01: a drain never handed over a viewer with a round trip of 450 ms or more

**Found by** an independent test of the operator's tasks.

**How it showed.** The viewer took a seat elsewhere and gave it up, every 0.9 s, until the drain timed out.

**Cause.** A relay becomes the feeder only by an echo, which comes a round trip after the welcome. The seat on trial was kept for at most 300 ms.

**Fix.** While its feeder is giving up, a viewer keeps a seat on trial for two round trips and 100 ms.

**Test.** `Handover.ReachesAViewerWithASatellitesRoundTrip`, whose viewer never moved.
