# A live lecture's copy fell behind on a busy machine

The project's own records had it: 11 to 28 s, where 9 s are promised.

**Cause.** Every copy had the lowest priority, and so a seventieth of a core beside one busy process.

**Fix.** A live lecture's copy has a niceness of 3, which gives each of its threads a third of such a core. Only one for each core gets that, since the recorder's loop must outweigh them all. The lag was not measured again.

**Test.** `operations.recorder_away` checks the priority.
