# A standby's failing trial overfilled the uplink that it shared with the leader

**Found by** an independent test of the fix of ops5/01.

**How it showed.** After a film that needed 16 Mbit/s of a shared 14, the stream needed 7.1. The link still dropped about 2,000 packets a minute, and the lead changed up to 7 times a minute.

**Cause.** The failing trial was repeated every 700 ms, with two trains or more that were sized by the need and not by the link.

**Fix.** After two failures, each trial begins with one of the shortest trains, and ends there if that is slow. The same case then had no drop and no change of leader, at 7.8 Mbit/s.

**What failed.** Doubling the rest up to 30 s. A mended link must be seen within 3 s.

**Test.** `TrialTest.ThatKeepsFailingLeavesTheLinkToTheLeader`.

**Cost.** A failing standby still sends up to 0.9 Mbit/s. It stays "not ready" while its link is thinner than the stream's busiest 4 s, as the manual says.
A link on which the short train passes and the full ones fail still gets the full ones.
