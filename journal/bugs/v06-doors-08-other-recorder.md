# A platform's student could not turn to the other recorder

**Found by** an independent test of the doors.

**How it showed.** The student's token of minutes had ended when the recorder died, and the recording stopped.

**Cause.** The pass in a recording's address opened its files, but no list, and the page kept none.

**Fix.** Any recorder lists that one lecture for it, with no longer a pass. The page asks with it when its link gets nothing.

**Tests.** `operations.hall_doors`, `operations.campus_doors` and `browser.passes`.
