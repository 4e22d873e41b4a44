# Going to the start of a live lecture could hang

**Found by** `browser.recording`, in two of three runs.

**How it showed.** After Home the video waited for good. The page fetched segments 2 and 3, and never 0.

**Cause,** by reading. hls.js moves its list of segments by the timestamps of those that it has read, so the first can begin just after 0. It takes an earlier place in a live list for one that has slid out.

**Fix.** The page seeks to no place before the first segment.

**Test.** `browser.recording`, in which it showed only by chance. That step alone failed in one of three runs before the fix, and in none of ten after it.

**A wrong guess.** We first put it down to the machine's load.

**Cost.** Home skips 10 ms.
