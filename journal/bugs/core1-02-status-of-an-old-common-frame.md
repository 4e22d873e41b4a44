# core1/02: `status` was calm about a common frame that never moved

**Found by** an independent test of the cores.

**How it showed.** With 0 members and 6 guests for a minute, `status` exited 0, and gave the common frame's age as 30 s.

**Cause.** The page spoke of an old common frame only while there were members, and only in amber. The age was that of the oldest frame in the cache.

**Fix.** The encoder keeps the common frame's time. If it stays over 4 s old for 5 s, while frames are made for an audience, the fleet is not well. The relays are red unless another fault explains it.

**Test.** `DiagnosisTest.ACommonFrameThatStandsStillIsAFaultThoughNobodyIsAMember` and `Encoder.GivesTheAgeOfACommonFrameThatItsCacheHasDropped`.

**Limits.** A relay's own `common_age_ms` still stops at the length of its cache, once a newer key lets the cache drop the frame. It is open as `relay-common-age`, with the test `CommonFrame.HasItsTrueAgeAtARelayWhoseCacheHasDroppedIt`.
The relay's membership already keeps that frame's time, and the status could take it from there.
