# After an upgrade a changed input was confirmed and ignored

**Found by** two independent tests of control, one by reading.

**How it showed.** The old camera stayed on the air and on the record, with exit 0.

**Cause.** An encoder decides for itself to stop for a new input. Those of 0.6.0, which run until their lecture ends, do not. Nor is one told that is handing its slot over.

**Fix.** An encoder says in its pulse that it would stop, and its agent reports one that does not. Control refuses the change then, and also beside an agent of 0.6.0, one that it has not heard yet, or a handover.

**What was weighed.** The agent could stop the encoder. But it does not know with which input an adopted one began, so one that restarts just after the change would miss it.

**Test.** `KeptChanges.AnInputIsRefusedWhileAnyEncoderWouldKeepTheOldOne`. The tester's script, with real encoders of 0.6.0, gets the refusal.
