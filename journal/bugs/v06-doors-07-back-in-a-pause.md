# A recorder that came back in a pause never got what came before it

An independent test of the doors found it: four confirmed captions and 8 s of sound were missing.

**Cause.** A recorder stopped taking a lecture the moment that it heard of a pause, which was before any relay had answered.

**Fix.** One that has not caught up goes on for up to 10 s, and for as long as old entries come. It takes nothing from the pause itself. It needs its stored bulletin for that, since control names no recorder during a pause.

**Test.** `operations.recorder_back`.
