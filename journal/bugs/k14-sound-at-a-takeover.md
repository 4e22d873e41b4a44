# K14: sound slipped at a takeover between encoders at different distances

**Found by** the simulator.

**How it showed.** With round trips of about 30 and 100 ms, each takeover moved the packets' numbers by 20 or 40 ms, so that sound was skipped or repeated.

**Cause.** The standby took the leader's way to a relay to be as long as its own.

**Fix.** The beacons of the relay that feeds it give the round trip over both legs, and it adds half of that to their clock.

**Test.** `Sound.GoesOnFromTheSamePacketWhenOneEncoderIsMuchFartherThanTheOther`, which slipped by 40 ms.

**A second takeover within 20 s still slipped.** A relay's clock keeps the nearer leader's quicker way for up to 10 s, and the standby added the new leader's longer way to that. Letting a relay's clock step back
once put two runs in the wrong order. So the standby now goes by the leader's own `beat`, and by how long the relay has held it. `Sound.GoesOnFromTheSamePacketWhenSuchEncodersSoonChangePlacesAgain` shows it.

**Fixed in part: `sound-ahead-on-a-long-link`.** Sound played at most 600 ms behind the source, since no more packets can wait behind a missing one. Only the wait for a missing packet now has that limit.
At a round trip of 250 ms, the skew's 90th percentile fell from 133 to 48 ms (`Sound.StaysWithAPictureThatIsOver600MillisecondsBehind`).
From about 350 ms, a round trip at the gate is as long as a spine step. The picture then loses ground until a key brings it forward, and at 600 ms it is 3 to 6 s behind, at 2 frames a second.
Sound could follow that only by stopping and skipping for a third of the time, so it stays live. Such a link is beyond the timing promises.
