# A handover after a pause loses a second

**Found by** an independent check of clients' records (verger/05).

**How it showed.** Recording was turned on again, and within 30 s the leader's pool host was retired. The recording lacked about 28 frames for each handover, in 3 runs of 3. In a random run all three recorders lacked them, and the sound of that time. It did not show with no pause, or in 0.6.0.

**Cause.** By reading. In a new encoder's first second, all that it reads from a copy may be as old as the call, up to 30 s. The successor leads within that second, so recorders take its entries for private. That came with our own fix that [dates late inputs](../dating-late-inputs.md). A restarted encoder that leads at once probably does the same.

**Fix.** A successor that has joined a call relieves a living host only 1.3 s after its first picture. A handover takes that much longer.

**What failed.** The first version went by the first capture, which comes a moment after the source is live. An independent test (dean/01) saw a successor lead in that moment, in 1 of 20 handovers on idle cores. Now that moment counts too.

**Not built.** A smaller doubt, from the copier's word on how long its bytes had waited. The doubt also covers the burst after a sender's stall, which may be private.

**An encoder with nobody to wait behind,** as a lone one that restarts, still lost that second in 0.7.0. Now the copier reads the sender's stamps (`transport/srt/backlog_watch`), and each dial says how late its first bytes can be.
That covers the burst after a stall too. The number rides in the unused upper half of a field of the stream id, since an encoder of 0.7.0 would take a fifth field for a part of the call's name.
A copier that has restarted within 30 s, or is of 0.7.0, tells nothing, and the doubt is as before.

**What remains.** A dial may last 3 s, and the sender may stall meanwhile, so the doubt is 3.5 s and the time until the first key. An encoder that starts within about 6 s of the switch can still cost that second, where it was 30 s.
A first message in the call could tell the exact age. A page's call is read only after its playback has opened, so that needs a doubt that can be lowered later.

**Tests.** `MovedEncoder.LeadsOnlyOnceItCanDate…`, `ARestartedEncodersFirstPicture` and `Backlog`.
