# One frame of the test picture spoiled a lecture

An independent test of the recorders found it.

**How it showed.** The recording was `unplayable` for good, and could not be exported.

**Cause.** The transcoder gave up at the first frame that was not AV1.

**Fix.** The reader takes that time as a pause, and the verdict comes only at the end. Notes of 0.6.0 are judged again once. A lecture of the test picture now has a copy's process for as long as it runs.

**Tests.** `Replay.TheTimeOfATestPictureIsCutOut` and `Upkeep.WhatRelease060CalledUnplayableIsJudgedAgainOnce`.
