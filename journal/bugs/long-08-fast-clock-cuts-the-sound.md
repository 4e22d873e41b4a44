# A presenter's fast clock cut 60 ms of speech out every few minutes

**Found by** an independent test of long runs.

**How it showed.** At +1,000 ppm there was a cut every 42 s, and at +100 ppm about 10 in a lecture.

**Cause.** The delay fell only once there were 40 ms to spare, and then by all of it. The resampler follows steps of up to 30 ms.

**Fix.** With under 200 ms to spare, the delay falls by 6 ms in each window of 2 s, which the resampler takes up. That follows a clock up to 3,000 ppm fast. A longer delay still falls in one step.

**Test.** `Timeline.AFastClockCostsNoSoundAndAddsNoDelay`.

**Cost.** After a hiccup of 200 ms, the old delay takes about a minute to come back, with nothing left out.
