# A presenter's closed laptop made `status` blame the network

**Found by** an independent test of presenting.

**Cause.** An ingest host reported every call that was open, and `status` took a call with no picture for a broken way to the pool.

**Fix.** A call that has been silent for 3 s, and that no encoder has, is not reported.

**Test.** `ingest.Entrance.ReportsNoCallThatHasLapsed`.
