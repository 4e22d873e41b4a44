# A disk that took no note kept what was off the record

An independent test of the recorders found it by reading.

**Cause.** The note was written before the entries were blanked, and its failure ended the work. For a lecture that had ended, nothing tried again.

**Fix.** The entries are blanked in any case, and a blanking that failed is repeated.

**Test.** `OffTheRecord.LeavesADiskThatTakesNoNote`.
