# Two relays with one id were shown as one that had restarted

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** The row said "restarted" again and again, and `status` exited 0.

**Cause.** Each process took the other's place in the encoder's memory.

**Fix.** A process that gives back a reply from the time of another with its id proves that both run. The row is then "doubled", in red.

**Test.** `DiagnosisTest.TwoRelaysWithOneIdAreAFault`.
