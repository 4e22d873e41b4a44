# Bodies of 4 to 8 MiB were hung up on

**Found by** independent tests of the control service and of access.

**How it showed.** A long timetable was reset, and so was a long bulletin that a host handed back, which wedged a restored campus.

**Cause.** All unfinished requests shared 4 MiB.

**Fix.** Bodies whose senders have shown a credential have a budget of their own, of 256 MiB.

**Tests.** The timetable of almost 8 MiB in `operations.kept_changes`.
