# After a long shutdown, expired names and attendance were still given out

**Found by** the work on [one wrong clock](v06-control-08-one-wrong-clock.md), whose price it was.

**Cause.** Deletion goes by a time that catches up at ten times the speed, and answers had whatever was not deleted.

**Fix.** Answers leave out what has expired by the campus's time. That can be taken back if the clocks were wrong.

**Test.** `StudentsData.WhatHasExpiredIsNotGivenOutThoughItsDeletionLags`.

**Why the rows still go late,** which is `late-deletion`. A start after a year's shutdown and a start with every clock a year ahead are the same to control. Deleting at once in the first loses a term's attendance in the second.
