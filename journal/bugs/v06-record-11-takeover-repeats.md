# A takeover played up to a second again

**Found by** an independent check of clients' records.

**How it showed.** Retiring the leader's agent put the picture back by up to 12 frames. If the standby had been paused for 1 s, a takeover put it back by 22 to 28.

**Cause.** An encoder's delay rises to fit its latest packet, and falls only seconds later. A successor was first sent 500 ms of old bytes, and a paused standby read its own backlog as a late link.

**Fix.** A copy keeps old bytes only for the first 500 ms after a presenter begins or resumes. What an encoder reads in the 200 ms after its own pause adds nothing to its delay. Twelve retirements and four takeovers after a pause then had no step back. Sending the leader's input time to the standby would be more general, and needs a change of the protocol; it was not built.

**Test.** `ingest.ACopy.BringsNoOldBytesToAnEncoderThatJoinsInMidCall` and `input.APausedEncoder.KeepsTheDelayThatTheOtherHas`.

**Cost.** An encoder that joins just after a key waits for the next. A lone encoder that was paused drops the sound of that time at once, where it dropped as much later.
