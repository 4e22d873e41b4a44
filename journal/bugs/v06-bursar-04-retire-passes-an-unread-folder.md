# A recorder was retired with a folder that it had not read

**Found by** an independent test of the recorders (bursar/04).

**How it showed.** A recording's only folder was another user's. `host retire` exited with 0.

**Cause.** Such a folder is not in the library, and so was not counted as a lone copy.

**Fix.** A recorder with such a folder has not handed over. Mend or remove the folder, and restart it.

**Test.** `TwoRecorders.ARetiredOneHasNotHandedOverAFolderThatItCouldNotRead`.
