# A lone recorder that was away at the end got nothing back

An independent test under faults found it.

**How it showed.** The recorder was down for 3 s, in which the lecture ended. A confirmed caption and about 80 frames were lost.

**Cause.** A relay dropped a lecture's transcript and frames at its end.

**Fix.** A relay that has fed a recorder keeps them for 30 s, in a small server of their own that takes only recorders. Keeping the whole relay's core for longer would have kept its seats and viewers too. A recorder that has not caught up waits for up to 10 s before it calls the recording ended.

**Tests.** `operations.recorder_away`.
