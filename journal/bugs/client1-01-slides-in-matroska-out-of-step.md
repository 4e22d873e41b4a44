# A Matroska recording of slides played out of step

**Found by** an independent test of the inputs on real processes.

**How it showed.** With B-frames and one frame every 3 s, slides came up to 16 s after their sound.

**Cause.** Matroska has no times of decoding. FFmpeg gave times of showing in their place, and `Splicer` took each step back for a joint.

**Fix.** In a recording whose format has no leaps, only a key frame can begin a joint.

**Test.** `WholeRecording.OfSlidesWithBFramesInMatroskaKeepsItsTimes`.

**A wrong guess.** The first fix went by the stream's `video_delay`. With sound in the file, probing ends before the first slide, and that stays zero.
