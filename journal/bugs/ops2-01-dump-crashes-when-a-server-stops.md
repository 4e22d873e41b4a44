# ops2/01: `dump` died of SIGBUS when a server stopped while it read

**Found by** an independent test of the changes to the records.

**How it showed.** `holdfast dump run | less`, and then a drain. The dump ended with no message.

**Cause.** The new check for damage read the mapped last block past its events, and the writer trims those pages when it closes the log. Only two readers said that a log might still grow.

**Fix.** The last block of a log that may be open is copied, for every reader, and the flag is gone. One read could catch the writer halfway and look like a hole, so the block is read until two reads agree.

**Cost.** 256 KiB of memory for each log that was not closed.

**Test.** `RecordsTest.ALogMayBeClosedWhileItIsRead`, which crashed.
