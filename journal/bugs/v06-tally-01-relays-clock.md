# A relay's wrong clock left its students out of the attendance

**Found by** an independent check with wrong clocks, and an independent test of the doors.

**How it showed.** Students watched at a relay that was two hours ahead, and had no row.

**Cause.** The relay dated their stays by its own clock, and only the booked time counts.

**Fix.** It dates them by the campus's time, and relays and recorders judge tickets by that too. A relay that is stopped also stores its last seconds; the second test found by reading that it did not.

**Tests.** `operations.counted_students` and `AttendanceTaker.StoresItsLastSecondsWhenItIsStopped`.

**What remains.** A relay that has not heard control since its start has only its own clock.
