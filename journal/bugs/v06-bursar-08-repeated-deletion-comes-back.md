# A deletion that a disk had refused came back

**Found by** an independent test of the recorders (bursar/08).

**How it showed.** A deletion failed on a read-only disk, and was repeated with success. The archive stayed, and the next restart restored it at both recorders.

**Cause.** The note in memory was deleted already, so the files beside it were taken for a backup that waits for a restart.

**Fix.** A recording remembers that its own archive has yet to go. Each repeat and each turn of the librarian tries again, before the note is stored. A folder that cannot be listed is a failure too.

**Test.** `Restore.IsNotWhatADeletionThatTheDiskRefusedHasLeft`.
