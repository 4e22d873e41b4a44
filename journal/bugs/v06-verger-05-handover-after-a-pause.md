# A handover after a pause loses a second

**Found by** an independent check of clients' records (verger/05).

**How it showed.** Recording was turned on again, and within 30 s the leader's pool host was retired. The recording lacked about 28 frames for each handover, in 3 runs of 3. In a random run all three recorders lacked them, and the sound of that time. It did not show with no pause, or in 0.6.0.

**Cause.** By reading. In a new encoder's first second, all that it reads from a copy may be as old as the call, up to 30 s. The successor leads within that second, so recorders take its entries for private. That came with our own fix that [dates late inputs](../dating-late-inputs.md). A restarted encoder that leads at once probably does the same.

**Fix.** A successor that has joined a call relieves a living host only 1.3 s after its first picture. A handover takes that much longer.

**What failed.** The first version went by the first capture, which comes a moment after the source is live. An independent test (dean/01) saw a successor lead in that moment, in 1 of 20 handovers on idle cores. Now that moment counts too.

**Not built.** A smaller doubt, from the copier's word on how long its bytes had waited. The doubt also covers the burst after a sender's stall, which may be private.

**What is open.** An encoder with nobody to wait behind, as a lone one that restarts, still loses that second (`restart-after-a-pause`). To wait would keep the picture from students.

**Tests.** `MovedEncoder.LeadsOnlyOnceItCanDate…`. `ARestartedEncodersFirstPicture.IsNotDatedBackIntoAPause` is expected to fail.
