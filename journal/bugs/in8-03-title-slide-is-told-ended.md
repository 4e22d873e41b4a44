# A live HTTP source on a still slide is told "Ended"

**Found by** an independent test of the inputs' fixes, as in8/03. [The cure of a looping recording](in5-02-paced-recording-plays-in-a-loop.md) caused it, and it was never released.

**How it shows.** The source shows a title slide with a muted microphone, and its server closes the answer in order. Students are told "Ended" 5 s later, until the slide changes.
If the server closes every answer after the same time, the lecture ends for good (3 of 4 runs).

**Cause.** A new answer is passed over while it repeats the last, and the reader gives up after two that repeat it whole (`kWholeRepeats`). A still slide in digital silence repeats byte for byte.

**Open,** with no test. The cure was not undone, since every recording that is sent in real time then loops. Never giving up would at least let such a lecture go on.
