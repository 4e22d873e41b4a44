# core4/05: a reset that lasted a moment still cost a key

**Found by** an independent test of the core, which reset every TCP packet to one relay for 0.3 s, as a proxy's restart does.

**Cause.** The viewer dialed its counter only once, and that dial was reset too.

**Fix.** It dials every 200 ms until the counter answers, for the 1.5 s in which that may still count it. That alone cured nothing: once it had two spares again, the viewer closed every WebSocket that was still dialing. It now spares its counter's.

**Cost.** At most eight dials for each reset.

**Test.** `Carriers.CostNoKeyWhenEveryDialIsResetForAMoment`, which had a key in each of six rounds. On real processes, six such faults now cost no key.
