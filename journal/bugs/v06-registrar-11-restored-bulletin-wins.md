# After a restore the old bulletin won

**Found by** an independent test of control. [The merging of bulletins](v06-control-01-restore-and-ends.md) had brought it in.

**How it showed.** A host was retired before the others reached the restored control host. A lecture that had been made longer then ended, and one that was off the record was recorded again.

**Cause.** All bookings came from the bulletin with the later date, and any command gave the restored one a new date.

**Fix.** Each booking has the time of its last change, in the table `changes` and in the bulletin, and the later change holds. A host hands its bulletin back before it follows one that lacks a change.

**Tests.** `KeptChanges.ABulletinThatARestoredControlMakesUnheardUndoesNoChange` and `AChangeAfterARestoreOutlastsTheBulletinThatIsHandedBack`.

**A wrong first draft** let a bulletin overwrite a row of the same time. A control host of 0.6.0 changes a row and not its time, so that would have undone its changes.
