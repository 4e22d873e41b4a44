# Students' data did not expire as promised

**Found by** an independent test of a campus's upkeep.

**How it showed.** Attendance that was turned off stayed for good, and so did names if nobody signed in. An export on the day of expiry had wrong minutes.

**Cause.** Attendance was swept only while it was on, each stay by its own start, and names only within a sign-in.

**Fix.** Control's sweep of each minute does all of it. The catalogue remembers the last period, since to delete all at 0 would let one file that lacks the key erase a term. A lecture's stays go together.

**Test.** `StudentsData.*`. The sweep goes by a time that follows a leap of the clocks only slowly, so the testers' scripts, which move all clocks at once, see nothing deleted. They are right once that stored time is moved too.

**What remains.** Attendance that was turned off under 0.6.0 has no stored period. It expires once attendance has been on again for a minute.
