# With `draw_mouse=0`, a display that had exited stayed live

**Found by** an independent test of the inputs on real processes.

**How it showed.** The class went on seeing the old session's last screen, even with a new server on that display.

**Cause.** FFmpeg's grabber notices a dead connection only when it asks for the pointer.

**Fix.** `DisplayWatch` keeps a second grabber of four pixels that does ask, and reads it each second.

**Test.** `X11.ADisplayThatExitsIsDisconnectedEvenIfItsPointerIsNotDrawn`.
