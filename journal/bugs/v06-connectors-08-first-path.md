# A page's first path never came back

**Found by** an independent test of the connectors.

**How it showed.** After the first ingest host had been cut off for 8 s, the loss of the second stopped the picture for 3.3 s.

**Cause.** An encoder refused the name of its call's first copy for as long as the call lasted, and a page's call outlasts its paths.

**Fix.** A name is refused only while its socket is connected. The same faults now leave a gap of 51 ms.

**Test.** `ingest.AnEncoder.TakesAPagesFirstPathAgainAfterItBroke`.
