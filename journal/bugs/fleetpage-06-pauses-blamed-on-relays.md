# fleetpage/06: an encoder's second pause got healthy relays blamed

**Found by** an independent test of the fleet page.

**How it showed.** After a few pauses of the encoder, relays were "interrupted" for a minute.

**Cause.** Only the newest pause could explain a starvation. And a heartbeat that had waited in the socket made an old starvation look new.

**Fix.** Every stop of the last minute is a possible cause, whichever server made it. A starvation or a pause is known by when it ended on its sender's own clock.

**Test.** `DiagnosisTest.NoRelayIsBlamedForAnyOfSeveralPausesOfTheEncoder`.
