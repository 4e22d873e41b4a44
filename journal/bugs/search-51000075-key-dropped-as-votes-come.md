# A held key was dropped just before its votes came

**Found by** the fault search, in seeds 51000075 and 51000895.

**How it showed.** Every server restarted, the voters 0.6 to 0.9 s after the encoder. The first key left up to 0.35 s after they were free, and joiners were late.

**Cause.** The key was made for the end of the encoder's own wait. It was dropped as stale after 0.7 s, and the votes came while the next was being made.

**Fix.** The voters tell how long they are bound. A held key that would be stale by then is dropped at once, so the next is ready in time (`Producer::release_key`). No wait of the fence is shorter.

**Test.** `Leadership.AFirstKeyIsReadyWhenVotersThatStartedLaterAreFree`, which failed for four of its nine delays.

**Result.** The case is rare. Of 600 fresh seeds of `search --encoders 2 --split --no-tree`, from 55,000,000, one was cured and one failed anew.

**Cost.** While voters are bound, for 2.4 s at most, shared keys are made one after another, where there was one each second.

**Tried and dropped.** Beginning each key only 0.4 s before the voters are free cured the same seeds. But a host whose keys take longer than that would lose its head start.
With no allowance for the votes' own round trip, a key that was foreseen to be just fresh enough was still dropped at the last moment.
