# A recorder dropped a revocation if its certificate did not load

**Found by** an independent test of a campus's upkeep.

**How it showed.** A hall was reloaded for a revocation while a renewal had left the recorder's key file behind. The recorder later took the mended certificate, and still gave the revoked student the recording.

**Cause.** One failure ended the whole reload, and the retry of each minute took only the certificate.

**Fix.** The access settings and the certificate are applied apart (c6959db1).

**Test.** `test_a_recorder_takes_a_revocation_though_its_certificate_does_not_load` in `operations.shutting_out`.
