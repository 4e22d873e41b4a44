# A live lecture's copy fell behind on a busy machine

The project's own records had it: 11 to 28 s, where 9 s are promised.

**Cause.** Every copy had the lowest priority, and so a seventieth of a core beside one busy process.

**Fix.** A live lecture's copy has a niceness of 3, which gives each of its threads a third of such a core. Only one for each core gets that, since the recorder's loop must outweigh them all. In one run of a minute each, with a moving picture of 1280x720 beside four busy loops on four cores of a loaded machine, the copy was 2.0 to 4.9 s behind the archive. That of 0.6.0 was 10 to 48 s behind.

**Test.** `operations.recorder_away` checks the priority.
