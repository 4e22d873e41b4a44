# A key for the picture ended a probation

**Found by** an independent test of the fixes, in `trial` (`membership.no_key`). A relay handed its viewers over and was cut from them. They lost their decoders and got a key at the new relay, and then the old one, which still counted them, was killed.

**Cause.** Each verified key ended the probation, so they went on counting by a key from before their relay's loss.

**Fix.** A key changes nothing for a viewer that is keyed already. Its probation runs out, and it then needs a later key. That costs a second key in this case.
That left a cut that comes just after the probation, before the old relay has heard that the viewer has left. So one that stops being a member within 1.8 s of passing is on probation again.
It then needs a key even if the old relay lives, which the new one cannot know.

**Test.** `ADrain.CountsNobodyByAKeyFromBeforeTheOldRelayWasKilled`.
