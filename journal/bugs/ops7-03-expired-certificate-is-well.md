# A fleet whose certificate had expired was well

**Found by** an independent test of the operator's tools.

**How it showed.** No student could connect. `status` exited 0, `/readyz` gave 200, every area was green, and nothing was logged.

**Cause.** The end of the certificate was only exported as a metric.

**Fix.** The relay logs it, is not ready, and says so in its heartbeat. The fleet page shows it in red as "expired", which pages the operator, and leaves its seats out.
Other relays may still redirect a joiner to it: a relay that gave up its seats by its own clock could shut a class out.

**Test.** `Servers.SayThatTheirCertificateHasExpired` and `DiagnosisTest.ARelayWhoseCertificateHasExpiredIsAFaultUntilItIsRenewed`.
