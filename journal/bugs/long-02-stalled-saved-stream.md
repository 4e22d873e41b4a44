# A slow saved stream froze the class

**Found by** an independent test of long runs.

**How it showed.** The file took no data for 12 s, and every picture stood for 11.2 s.

**Cause.** The encoder's loop wrote the file.

**Fix.** A thread opens and writes it, behind a queue of 128 MiB. If that fills, saving stops with a warning. A file that hangs delays the start by 1 s and the exit by 3 s.

**Test.** `SavedStream.HoldsNothingUpWhileItsFileTakesNoDataAndLosesNothing`, with a pipe that has no reader until all frames have been given.

**Cost.** The loop still waits for a write that is quick, so that a crash loses no frame that viewers showed: at most 30 ms at a time and a tenth of its time, and not at all while frames are queued.
