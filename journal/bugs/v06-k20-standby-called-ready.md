# A standby was called ready when its link would fail (K20, partly open)

**Found by** the project's own records.

**How it showed.** A standby whose link turned thin after its trial stayed ready for the whole lecture. So does one behind a shaper with a large burst.

**Cause.** The trial ran again only when the stream grew. And it lasts a second.

**Fix.** A proof lasts 5 minutes (`TrialTest.ALinkThatTurnsThinAfterItsTrialIsFound`).

**Still open** (`standby-behind-a-large-bucket`). A trial sends a finite number of bytes, and a bucket of more bytes passes all of them, so only a standby that always sent the leader's whole traffic could be sure. That would fill a link which the two encoders share. The far policer might be found with longer trains, which [were ruled out](ops5-01-standby-link-trial.md) for the same harm, and were not tried again.

**Cost.** Every 5 minutes, a standby sends for one second a quarter more than a leader does.
