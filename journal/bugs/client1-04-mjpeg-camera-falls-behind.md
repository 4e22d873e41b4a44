# An MJPEG camera over HTTP fell behind by 10 s a minute

**Found by** an independent test of the inputs on real processes.

**How it showed.** A camera at 30 frames a second was played at 25.

**Cause.** The stream has no timestamps, so FFmpeg makes them up, and every `http://` input was a recording.

**Fix.** Multipart JPEG with no length is a live input. Its pictures are stamped as they come, and it is opened again when it drops.

**Test.** `WebInput.ACamerasPicturesAreShownAsTheyCome`.
