# A live HTTP source that died early, or sent MP4, ended the lecture for good

**Found by** an independent test of the inputs on real processes.

**How it showed.** `ffmpeg -listen 1` was killed and was back in 1 s. The class was told "ended" if that came in the first 6 s, or at any time with fragmented MP4.

**Cause.** A download counted as live only once its pace was known. And FFmpeg gives such an MP4 the length of its first fragment, so it did not count as endless.

**Fix.** An MP4 with no size is endless if its header lists no frames, or once it has had more than those. An endless download that breaks is opened again unless it had outrun the clock by over 10 s, or was closed in order within a second. If it was a recording, [its repeat is passed over](in5-02-paced-recording-plays-in-a-loop.md).

**What failed.** To let the timeline take such an MP4 for live skipped 1.6 s of a healthy stream, so it is still played whole.

**Tests.** `Of/ShortAnswer.*`.

**Cost.** A recording with no length that breaks off, or comes slowly and ends without chunks, is asked for again. If its server has gone, the class is told "disconnected" and not "ended".
