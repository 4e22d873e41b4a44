# A seek just past a change of the picture's size could hang

**Found by** `browser.recording`, which failed once on a busy machine.

**How it showed.** A paused seek to 12 s never ended. The picture's size changes at 10 s.

We repeated "open the copy later, go to the start, pause, and seek" with nine browsers on four cores. 6 of 209 rounds hung, all at 10 or 12 s. Each had a hole in the browser's buffer after the change, of 40 ms or of nearly a whole segment, which hls.js did not load again.

**Cause.** hls.js gives each side of a discontinuity an offset of its own, by the first segment that it loads there. A segment's sound begins about 43 ms before its pictures, except in the first of each size. So the later size, if it is opened in its middle, lies 43 ms apart from the earlier. With a copy that changes size at 5 s, opening at 9 s and seeking to 0.5 s left Chromium a hole from 5.3 to 8 s. Firefox had none.

**Fix.** The timestamps do run on, so the player hides the discontinuity from hls.js, which then has one offset. That mends old copies too, and the playlist stays as other players want it. Our first fix opened the copy again when a seek hung, which left the hole for one who played into it. It is deleted.

**Test.** `browser.recording` loads the later size first.
