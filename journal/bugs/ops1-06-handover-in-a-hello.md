# ops1/06: a handover was lost when the viewer changed its transport

**Found by** an independent test of the operator's tasks.

**How it showed.** A rolling restart of relays with their own certificates sent some viewers a key.

**Cause.** A viewer reaches a restarted relay by WebSocket first, and then moves its seat to WebTransport. If that Hello was the first to name the new tenure, the handover was never looked at.

**Fix.** `Seat::hear` judges the handover in whichever state first names the tenure. A Hello that opens a new seat still earns nothing by one, since that relay may have restarted after it counted the viewer.

**Test.** `Handover.CountsWhenTheNewTenureIsFirstHeardInAHello`, whose viewer was never promoted. It costs nothing.
