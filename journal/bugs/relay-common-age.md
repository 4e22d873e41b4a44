# A relay gave the common frame's age as 30 s when it was older

**Found by** a test of the operator's figures.

**Cause.** The relay looked the frame up in its cache, which keeps 30 s.

**Fix.** The encoder says the age in each beacon (`common_age`). So a relay that started later knows it too.

**Test.** The relay's test in `tests/core/relay/uplink_test.cpp` that was marked for it. It cost up to 4 bytes in a beacon.
