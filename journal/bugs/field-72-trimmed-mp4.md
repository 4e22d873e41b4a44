# A trimmed MP4 froze, and could play its sound 14 s early

**Found by** an independent test with real files.

**How it showed.** A file that was cut with no new encoding stood still for as long as its hidden frames lasted. After a cut in the middle, the tracks had different offsets.

**Cause.** FFmpeg delivers the frames that an edit list hides, marked `AV_PKT_FLAG_DISCARD`, with timestamps outside the edit. They set the recording's start, and looked like joints.

**Fix.** Such a packet goes to the decoder, and neither `Splicer` nor `Timeline` takes note of it.

**Test.** `WholeRecording.WhoseHeadWasTrimmedStartsAtTheCut` and `WholeRecording.WhoseMiddleWasCutOutRunsOnInStep`.
