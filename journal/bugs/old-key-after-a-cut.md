# A joiner was sent an old key as its relay came back from a cut

**Found by** two readers of the tests. `FoundAgain.AReplayedNoticeOfAnOldEpochCostsNoGap` had passed, and was marked as a known issue when a change of the viewer moved its timing.

**How it showed.** A far joiner was sent a key that was 8 s old, and 2 s later the new one too.

**Cause.** Its relay seated it just before it knew that it was cut off. The wait for a new key ran on through the cut, and so was over before the relay could ask for one.

**Fix.** That wait stands still while the relay is cut off.

**Cost.** Such a joiner's first picture is a live one, and comes up to 1.9 s after the cut's end in place of an old one at once.

**Test.** `played.joiner_at_a_relay_that_is_cut_off`. The older test has lost its mark.
