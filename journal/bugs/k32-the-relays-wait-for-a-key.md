# K32: the relay's part of a late join

**Found by** the fault search (`join.late`), in 18 of 600 seeds.

**Cause.** A relay let an old key stand in only after 1.9 s of waiting, unless the run had made no key yet. It could not know that voters were bound.

**Fix.** It goes by the encoder's `next_key_at`, and sends the old key at once when the new one would be too late. [K28](k28-needless-keys.md) has the rule, and a sooner one that we dropped.

That at first sent an old key as soon as a relay had it, before the rest of the cache showed that the spine did not reach back to it. The picture then stood for 2.2 s (`old_key_with_no_spine`). A key now stands in only once the cache has the newest spine frame.

**Still open** (`late-join`, `first-key-waits-for-votes`, `slow-join-key`). Of 16 of those seeds that we looked at, most restart the encoders and most relays during the join, or start them together, so the relay that seats the joiner may have no key to give.
An old key is of use only while the cache has the spine from it, so none that is over 20 s old stands in. The tests of the last two issues both have an older one.

**A quick replay.** The fault search then showed joiners who were late at their first seat, having spent up to 1.7 s in finding a relay that had just restarted. So the wait is now 0.7 s at any seat if the replay is quick
(`OldKey.StandsInAtOnceWhileRestartedVotersHoldUpTheNext`: 2.1 s to the first picture before), and the rule of the next paragraph is left for those who have watched. It does not apply [under a leader with no quorum](old-key-from-a-leader-with-no-quorum.md).
Of 700 scenarios of `search --encoders 2 --split --no-tree`, from 53,000,000, late joins fell from 42 to 31. Three failed anew, each with a needless key in or after a split.
Those figures are with 0.7 s for every viewer. That cost a returning one of `stall_on_a_stand_in` a second key, so it is now only for those who have had none. Filling a restarted relay with 16 s of the spine in place of 8 gained nothing more.

**A later seat.** A Hello does not say how long the viewer has waited, so the wait began again at each seat. At a later one, which a pass shows, it is now 1 s if the replay is quick (`OldKey.StandsInSoonerForAJoinerWhoseFirstRelayWasLost`).
We dropped that once, since a joiner of `shaky-podium` was then sent a needless key after relay 0 was killed.
In the like case that we traced, two relays sent one key and the first died. By the code, the viewer then hands its tenure to that silent feeder.
After the fixes to the viewer's search `shaky-podium` has no such key, and the same 20 of 300 seeds fail with it and without.
