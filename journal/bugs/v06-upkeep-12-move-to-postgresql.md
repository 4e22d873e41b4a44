# The move to PostgreSQL lost the courses and the streams

**Found by** an independent test of a campus's upkeep.

**How it showed.** After the manual's steps every sign-in got 404, and no link could be made for a finished course's recordings.

**Cause.** The steps began with an empty database, and brought back only the lectures that were yet to end.

**Fix.** The manual copies every table. For a real restore, a past row of a timetable now makes its stream known.

**Tests.** `operations.control_hosts` runs the manual's commands. `KeptChanges.ATimetableThatIsReadAgainBringsBackTheStreamsOfPastCourses`.
