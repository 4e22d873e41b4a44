# A deletion that waited for a disk erased what followed

**Found by** an independent test of the recorders (usher/01).

**How it showed.** A paused recording was deleted while one recorder's disk hung, and recording was turned on again. When the disk was back, both recorders erased the 541 frames since.

**Cause.** The deletion took its date and its life once it had the recording's lock.

**Fix.** It is dated by the news on which the request was judged, and takes its life before the lock.

**What remains,** by reading. A request that waits in the socket of a stopped process may still be dated late. To end each deletion at its pause's beginning would cure that, but would delete too little at a recorder that knows only an earlier pause.

**Test.** `TwoRecorders.ADeletionThatHasWaitedKeepsWhatCameAfterItsPause`.
