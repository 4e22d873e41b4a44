# A drain ran out while an empty relay waited

**Found by** `search --wide`, on seed 8140221.

**How it showed.** Two relays drained in turn. Viewers of the second were still there when its time ran out, so they were left out for a second and sent a key.

**Cause.** The first had turned them away while it drained. A viewer who is told that the fleet is full asks nobody for 2 to 4 s, even when that relay has come back empty and says that it is ready.

**Fix.** A viewer who has been asked to leave forgets that the fleet was full when the relay that said so hangs up.

**What failed.** At first it asked at any ready relay that it had reached since the refusal. In an overloaded fleet more seats were then owed than `WaveringSeats` allows.

**Test.** `AViewerOfADrainingRelay.MovesAsSoonAsAnotherIsBack`. Of six seeds of that scenario, four left someone out, and none does now.
