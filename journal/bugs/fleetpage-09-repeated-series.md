# fleetpage/09: `/metrics` had a series twice after a relay restarted

**Found by** an independent test of the fleet page.

**How it showed.** For a second or two each `holdfast_branch_*` series of that relay was in the scrape twice.

**Cause.** One set was written for each session, and the dead process's had not yet ended.

**Fix.** One set is written for each relay: that of its newest session, unless only an older one is counted.

**Test.** `DiagnosisTest.ARelayThatHasRestartedHasOneSetOfSeries`.
