# A turn to an output that had just stalled went back, and then skipped

**Found by** an independent test of two RTMP outputs.

**How it showed.** One output stalled for 1.3 s, and the other was lost 2 s later. The picture went back 40 frames, and later skipped 46.

**Cause.** An input's delay rises with a stall, and falls only after some seconds, since each step is heard. That also held for the output that nobody hears.

**Fix.** For 2 s after its stall, an output that is off the air follows its backlog down to its old delay, and no further.

**Test.** `input.TwoOutputs.AreInStepAgainAsSoonAsTheIdleOnesStallIsOver`.
