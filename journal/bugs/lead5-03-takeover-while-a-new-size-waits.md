# A takeover while a new size waited for its key froze the class

**Found by** an independent test of the encoder's fixes on real processes.

**How it showed.** The input changed its size within 2 s of a key, and the leader was then paused for 0.6 s. The picture stood for up to 1.9 s, where it stands for 0.1 s with one size.

**Cause.** [The fix of K39](k39-new-size-waits-for-a-key.md) fits a new size to the old one, but a new leader still refused to go on from a picture of another size than its own capture. So its first frame was a key, and waited for the fence.

**Fix.** It goes on from that picture too, at that size, until the key is due.

**Test.** `Resuming.GoesOnAtTheFollowedSizeUntilTheKeyOfAnother`, which replaces a line that demanded the refusal.
