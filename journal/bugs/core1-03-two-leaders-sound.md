# core1/03: one leader's picture came with the other's sound

**Found by** an independent test of the cores on real processes.

**How it showed.** While both encoders led, a relay that heard both passed on whichever packet of sound came first.

**Cause.** Sound names only its epoch, which two leaders share, and the relay took it from any session.

**Fix.** A relay takes sound only from a parent whose beacons name the encoder that it follows.

**Test.** `Uplink.TakesSoundOnlyFromAParentThatHasItsOwnEncodersStream`, which passed on the other encoder's packets.

**Limit.** A viewer that tries a relay on the other side of a split hears both for as long as it has both seats.
