# A fleet whose certificate had expired was well

**Found by** an independent test of the operator's tools.

**How it showed.** No student could connect. `status` exited 0, `/readyz` gave 200, every area was green, and nothing was logged.

**Cause.** The end of the certificate was only exported as a metric.

**Fix.** The relay logs it, is not ready, and says so in its heartbeat. The fleet page shows it in red as "expired", which pages the operator, and leaves its seats out.
It also reports no free seats to the fleet, so other relays redirect no joiner to it and hold no reservation there. It still admits whoever gets through, since its own clock may be what is wrong.

**Cost.** A relay whose clock is past its certificate's end gets no redirects. A relay that hears of no other with room still names the last that it knew as a spare, and a viewer then dials the expired one in vain, beside its own seat.

**Test.** The `UnreachableRelay` cases, `Servers.SayThatTheirCertificateHasExpired` and `DiagnosisTest.ARelayWhoseCertificateHasExpiredIsAFaultUntilItIsRenewed`.
