# Encoders with swapped ids heard themselves

**Found by** an independent test of the operator's tools.

**How it showed.** `doctor` passed on both hosts, and `status` gave false causes.

**Cause.** An encoder took its own heartbeat for the other's.

**Fix.** It knows its own, and `status` and `doctor` name the right id.

**Test.** `PairTest.AnEncoderThatHearsItselfSaysThatItsIdIsWrong`.

**Cost.** None.
