# A timetable's row silently replaced another

**Found by** independent tests with planners' files, and of a campus's upkeep.

**How it showed.** Of two rows with one stream and start, both were counted as booked, and only the second was kept.

**Cause.** The second passed for a change of the first.

**Fix.** A row that differs from an earlier one of its stream and start is refused, and both lines are named. An equal one counts as unchanged.

**Tests.** The rows of `operations.kept_changes`.
