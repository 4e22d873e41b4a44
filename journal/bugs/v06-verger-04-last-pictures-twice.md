# A lecture's last pictures are recorded twice

**Found by** an independent check of clients' records (verger/04). It is fixed by [the sender's stamps](../sender-stamps.md).

**How it showed.** A sender with two RTMP outputs went on while its lecture was ended. In 6 of 24 recordings the very end stepped back by 1 to 6 pictures. With one output none of 12 did.

**Cause.** By reading. Each output has its own delay. When the one on the air has run out, the switch turns to the other, whatever its stamps.

**What was tried.** No fix, for want of time. After a turn, the switch could pass over what is no later than the last picture shown.

**Test.** `TwoOutputs.ShowNoPictureAgainWhenTheQuickerRunsOut`.
