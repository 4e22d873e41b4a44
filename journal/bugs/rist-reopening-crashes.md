# Opening a RIST input again could crash the encoder

**Found by** a test of a still screen over RIST, under ASan.

**How it showed.** The sender went, and the next opening had a memory fault in FFmpeg's log.

**Cause.** librist keeps the first opening's logger as its global one, and that points to what FFmpeg frees at the close.

**Fix.** librist is told to forget it whenever such an input is closed.

**Test.** `StillScreenOverRist.IsLiveUntilItsSenderGoesAndThenShowsTheNext`, under ASan.

**Cost.** None known.
