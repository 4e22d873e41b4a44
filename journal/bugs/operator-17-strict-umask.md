# Under umask 077, `init` wrote a file that the servers could not read

**Found by** an independent test of the operator's tools.

**How it showed.** The file had mode 600, and the encoder exited with "Permission denied".

**Cause.** The umask cuts the mode that `open` is given.

**Fix.** `init` sets mode 640 after it creates the file.

**Test.** `ConfigTest.TheServersGroupCanReadTheStarterFileUnderAnyUmask`.
