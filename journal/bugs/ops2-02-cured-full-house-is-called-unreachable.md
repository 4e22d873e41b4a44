# ops2/02: a full fleet that got another relay was said to be out of students' reach

**Found by** an independent test of the changes to `status`.

**How it showed.** The operator added a relay as advised, and all who waited got seats. For 10 s more, capacity was red: "Students may be unable to reach the free seats".

**Cause.** The refusals of the last 20 s were set against the seats that were free now.

**Fix.** Each sample keeps whether there was room, which covers blocked keys too and replaces their exception. Only refusals since there has been room count, and they must span more than 5 s.
Without that, the last few refusals after the cure would have turned the card red 10 s later. It costs nothing.

**Test.** `DiagnosisTest.RefusalsThatNewSeatsHaveCuredAreOver`.
