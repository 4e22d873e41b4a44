# A full disk kept the encoder from restarting

**Found by** an independent test of long runs.

**How it showed.** The encoder played on when the disk of its saved stream filled, and exited 2 at every start after that.

**Cause.** Any failure to write the header was fatal.

**Fix.** Only a path that is wrong, forbidden or read-only is. For any other error the encoder logs a warning and runs without saving. `status` does not show that, which is left: the manual promises the warning, and `status` says nothing of saving, so nothing false.

**Test.** `SavedStream.OnAFullDiskKeepsNoEncoderFromStarting`.
