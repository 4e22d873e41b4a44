# A recording showed a stale corner

**Found by** [a test of seeking](../replay.md), whose clip told its time by a corner that grew lighter by one shade a second.

**Reproduced** with such a corner, on still and moving pictures, for 40 to 45 s each.

| where | how far the corner is off |
|---|---|
| the live stream | up to 3 shades |
| the exported copy | it stands for up to 5 s, and then rises by up to 5 shades |

**Cause.** Both are the quantizers, and mostly that of the copy's x264. The error does not grow, and no picture is old: at one shade a second, 4 shades read as 4 s. Nothing was changed.

**Test.** `av1.FrameCoder.FollowsAPatchThatGrowsLighterByOneShadeAtATime` holds the live stream to the 6 shades that the manual allows.
