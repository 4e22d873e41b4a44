# A deleted lecture was written back

An independent test of the recorders found it.

**How it showed.** After a full disk and a deletion, what had waited in memory landed in the deleted folder for good.

**Cause.** The spool knew nothing of the note.

**Fix.** The spool is abandoned at a deletion, and the folder is cleared until its thread is done, and once after each start. That also removes what 0.6.0 left.

**Tests.** `operations.off_the_record` and `Restore.IsNotWhatAWriterAddsAfterADeletion`.
