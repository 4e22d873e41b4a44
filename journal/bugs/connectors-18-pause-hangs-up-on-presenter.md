# An encoder that had been paused hung up on its presenter

**Found by** an independent test of the inputs.

**How it showed.** After a pause of 3.5 s the encoder logged "nothing came in time", with the presenter's data waiting.

**Cause.** Patience was a deadline by the clock, so the encoder's own lost time counted as the presenter's silence.

**Fix.** `Demuxer` adds up the waits themselves, and no one of them counts for more than 250 ms.

**Test.** `Patience.IsNotSpentByAPauseOfTheEncoderItself`.
