# An image ended the lecture

This is `connectors/11` and `field/84`.

**Found by** an independent test of the inputs.

**How it showed.** A PNG with a newline after it, a JPEG with a depth map behind it, and an animated GIF or PNG each ended the lecture.

**Cause.** An image was known by having exactly one packet.

**Fix.** It is known by its demuxer. One that cuts a run of images shows only the first if there are fewer than 8, and plays more as a film. An animation repeats as its header says, and then its last picture stays.

**Test.** `Image.*` and `Animated.ItLoopsAsItsHeaderSaysAndStaysUp`.

**A wrong guess.** The demuxers named `*_pipe` seemed to be all. FFmpeg takes two small JPEGs for `mjpeg`.
