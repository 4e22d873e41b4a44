# fleetpage/03: freezes from skipped captures were blamed on the students' links

**Found by** an independent test of the fleet page.

**How it showed.** Beside "The encoder skips 91% of captures", the page said that 18 viewers froze "while no server had a fault".

**Cause.** Only a second with no frame at all explained a freeze, and only on the leader's page.

**Fix.** A second in which over a fifth of the captures are skipped explains freezes too, on both pages.

**Test.** `DiagnosisTest.FreezesFromSkippedCapturesAreNotBlamedOnTheStudentsLinks`.
