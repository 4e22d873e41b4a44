# A free time was refused for a false reason

**Found by** an independent test of the control service.

**How it showed.** A booking before a lecture that was 12 minutes off was refused, since that one had "opened already". It had not.

**Cause.** The desk guessed from the time.

**Fix.** It reads the bulletin in the booking's transaction, and refuses only if no id is left below the later lecture's.

**Tests.** `KeptChanges.TheTimeBeforeALectureIsFreeUntilThatHasOpened`.
