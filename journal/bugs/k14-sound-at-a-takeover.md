# K14: sound slipped at a takeover between encoders at different distances

**Found by** the simulator.

**How it showed.** With round trips of about 30 and 100 ms, each takeover moved the packets' numbers by 20 or 40 ms, so that sound was skipped or repeated.

**Cause.** The standby took the leader's way to a relay to be as long as its own.

**Fix.** The beacons of the relay that feeds it give the round trip over both legs, and it adds half of that to their clock.

**Test.** `Sound.GoesOnFromTheSamePacketWhenOneEncoderIsMuchFartherThanTheOther`, which slipped by 40 ms.

**A second takeover within 20 s still slipped.** A relay's clock keeps the nearer leader's quicker way for up to 10 s, and the standby added the new leader's longer way to that. Letting a relay's clock step back
once put two runs in the wrong order. So the standby now goes by the leader's own `beat`, and by how long the relay has held it. `Sound.GoesOnFromTheSamePacketWhenSuchEncodersSoonChangePlacesAgain` shows it.

**Open: `sound-ahead-on-a-long-link`.** Sound plays at most 600 ms behind the source, and at a round trip of 600 ms the picture is seconds behind. Nothing was tried. Such a link is beyond the timing promises.
