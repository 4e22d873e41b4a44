# Of an HLS master playlist, the first rendition was streamed

**Found by** an independent test of the inputs on real processes.

**How it showed.** A playlist with 320x180 and 1280x720 gave the class 320x180.

**Cause.** `av_find_best_stream` does not look at the size.

**Fix.** The video with most pixels is played, with the sound of its program, and the other renditions are not downloaded.

**Test.** `WebInput.TheLargestRenditionIsStreamed`.
