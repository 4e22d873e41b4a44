# A caption from off the record was recorded after a stall

An independent test of the doors found it, by stopping an encoder or a relay over a pause's end.

**Cause.** A line carries its age, and one that waits in a socket is older than it says. The transcript kept the first age that it heard, and its pages carry no other time.

**Fix.** Each later copy of that line, or of a later line of the same epoch, dates it again, in the log and in the transcript. Lines are repeated twice a second, so the wrong age lasts a moment. A recorder that is fed in that moment goes by the source's clock.

**Test.** `Captions.ALineThatHasWaitedInASocket…`.
