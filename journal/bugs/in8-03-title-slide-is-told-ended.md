# A live HTTP source on a still slide is told "Ended"

**Found by** an independent test of the inputs' fixes, as in8/03. [The cure of a looping recording](in5-02-paced-recording-plays-in-a-loop.md) caused it, and it was never released.

**How it shows.** The source shows a title slide with a muted microphone, and its server closes the answer in order. Students are told "Ended" 5 s later, until the slide changes.
If the server closes every answer after the same time, the lecture ends for good (3 of 4 runs).

**Cause.** A new answer is passed over while it repeats the last, and the reader gives up after two that repeat it whole (`kWholeRepeats`). A still slide in digital silence repeats byte for byte.

**Fix.** The reader never gives up. And a repeat counts only beyond the first change in what was played, which the tracks tell from the decoded pictures and sound. An answer that had no change is simply played again.
Sizes of packets would not do, since a constant bit rate pads them. Equal pixels would not either, since a codec sharpens a slide after each key, so `MotionWatch` compares the means of blocks.

**Tests.** `WebInput.ALiveSlideInSilenceGoesOnThoughItsNextAnswerIsTheSame` and `WebInput.ADownloadThatHasEndedIsAskedForAtLeisureUntilItHasSomethingNew`.

**Cost.** A recording that came in real time is downloaded again and again until the encoder stops. If it then comes at once, the requests are half its length apart, or a minute.
A live source that returns to the silent slide with which its last answer began counts as disconnected until the two answers differ.

**What stays open** is `live-or-recorded`. A recording that is coded anew for each request gives the very bytes that a live source would, and a live source that starts one film for each request gives those of a recording.
The first is played again, and the second is told "Ended" until it differs. `WebInput.ADownloadInRealTimeEndsThoughItsServerCodesItAnew` is marked. A comparison of decoded pictures could narrow it, and was not tried.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
