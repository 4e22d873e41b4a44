# After a pause of the encoder, the picture stood until the presenter's next key frame

**Found by** an independent test of the inputs on real processes.

**How it showed.** After a pause of 1.6 s the picture stood for 15 s, as live.

**Cause.** A picture that had waited 1.5 s was dropped with all up to the next key, though none had come.

**Fix.** Pictures are skipped only to a key that is already in the queue.

**Test.** `Srt.AfterAPauseOfTheEncoderThePictureMovesWithNoNewKey`.
