# In a large class the limit on devices closed the wrong tab

**Found by** an independent test of access.

**How it showed.** With 1,500 personal links on a relay, mostly the first of three tabs was closed, after 13 to 37 s.

**Cause.** A relay told of new devices only in its next round, in the order of their keys.

**Fix.** New devices are told of at once, in the order of their coming. They take at most half of a list that the round needs.

**Test.** `CrowdedRelay.TheTabThatCameLastIsClosedWithinSeconds`.

**What failed.** In plain order of coming, the right tab was closed, but after up to 13 s. So a holder with several devices at the relay now goes ahead of a class that is still being told of.

**What remains.** While over 36 devices a second come to one relay, a tab whose holder's others are at other relays waits its turn.
