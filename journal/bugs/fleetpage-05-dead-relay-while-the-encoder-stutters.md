# fleetpage/05: a dead relay was good while the encoder stuttered

**Found by** an independent test of the fleet page.

**How it showed.** With a pause of 0.4 s in every 1.5 s, a relay that was killed stayed green, and its viewers were counted twice.

**Cause.** A server's silence was counted from the end of the encoder's last pause.

**Fix.** The watch keeps every pause of the last minute, and leaves only their length out of a silence.

**Test.** `DiagnosisTest.ADeadRelayIsDownThoughTheEncoderStutters`.
