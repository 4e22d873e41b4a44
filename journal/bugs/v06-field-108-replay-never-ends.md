# A replay whose picture changed size never ended

An independent test in real browsers found it: Chromium stood 70 ms before the end.

**Cause.** The AAC coder holds two packets back, so a new size's sound began 42 ms before its picture. hls.js places it by the sound, which left a hole in the buffer, and it never ends a stream whose buffer has a hole.

**Fix.** The last clip of a size waits for the sound up to its end. Copies of 0.6.0 with a change of size are made again.

**What failed.** Taking hls.js's `MEDIA_ENDED` for the end. It needs the stream to have been ended too.

**Test.** `Replay.TheSoundOfANewSize…`.
