# A relay that kept crashing passed `status`

**Found by** an independent test of the operator's tools.

**How it showed.** It was "restarted", which is a fault that is over.

**Cause.** Only the newest restart was remembered.

**Fix.** Three restarts with no drain in a minute make it `unstable`, which is red until it has stayed up for twice their mean gap and 5 s.

**Test.** `DiagnosisTest.ARelayThatKeepsCrashingIsAFaultUntilItStaysUp`.

**Cost.** None.
