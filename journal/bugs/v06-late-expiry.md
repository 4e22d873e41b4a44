# After a long shutdown, expired names and attendance were still given out

**Found by** the work on [one wrong clock](v06-control-08-one-wrong-clock.md), whose price it was.

**Cause.** Deletion goes by a time that catches up at ten times the speed, and answers had whatever was not deleted.

**Fix.** Answers leave out what has expired by the campus's time. That can be taken back if the clocks were wrong.

**Test.** `StudentsData.WhatHasExpiredIsNotGivenOutThoughItsDeletionLags`.

**Why the rows still go late,** which is `late-deletion`. Take a start after a year's shutdown, and a start after a minute with every clock a year ahead. No monotonic clock spans either, so disks, clocks and messages are the same until someone mends the clocks.
A rule that deletes within some time in the first run loses a term's attendance in the second, if the clocks stay wrong for that long. So no rule is both prompt and safe. The present one loses at most ten days' rows early for each day of wrong clocks.
