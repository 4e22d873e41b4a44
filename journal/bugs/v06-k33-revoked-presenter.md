# A revoked instructor could still present

**Found by** a review of the manual.

**Cause.** A sign-in gave out the lecture's own key, which names nobody, and ingest hosts knew of no revocations.

**Fix.** An instructor's key is a proof over the lecture and the instructor's revocation ids, followed by those ids. An ingest host refuses it and closes its calls once one of them is revoked, and the page says why. `revoke` waits for ingest hosts too.
An ingest host learns what is revoked as a recorder does: from control, or else from the relays. Until then it takes only a lecture's own key.
Relays and ingest hosts of 0.6.0 cannot read the longer key, so sign-ins give the old one while the campus lists any.

**Tests.** `OldDiskTest` in `operations.shutting_out`, and `browser.teaching_day`.

**Cost.** An ingest host that starts while control is down must reach a relay's fleet port before instructors who signed in can present there.

**What cannot be fixed.** A course link names nobody, nor does the key that `lecture keys` prints for a hall or that 0.6.0 gave to instructors. A revoked person who has one sends the very bytes that its rightful holders send.
