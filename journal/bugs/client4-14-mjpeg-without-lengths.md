# An MJPEG source whose parts state no length was always one picture behind

**Found by** an independent test of the inputs on real processes.

**How it showed.** Each slide was shown only when the next one came, 5 s late.

**Cause.** FFmpeg reads such a part up to the next boundary.

**Fix.** If a camera's first part states no length, `JpegFeed` walks each picture's markers to its end, and passes it on with a length. Other cameras are read as before.

**Test.** `WebInput.ACamerasLastPictureIsShownThoughItsPartStatesNoLength`.
