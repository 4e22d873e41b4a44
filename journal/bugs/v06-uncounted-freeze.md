# A student's freeze was not counted

**Found by** a unit test that was written to make up for [a browser test's outage](v06-thin-link-that-froze-nobody.md). It has not been shown on real processes, though that test's card once told of 2 freezes where the records had 4.

**How it showed.** A viewer that could reach only one relay heard nothing for 0.6 or 1.5 s, and froze once. No relay counted it, so the students' card would say "No freeze in the last minute".

**Cause,** by reading and from a trace of the viewer's packets. A viewer that hears nothing says hello again, and each hello carries its report. `Seat::on_feedback` noted a freeze only if a feedback's count is above that of the last report, which a hello may have raised already.

**Fix.** `Seat::relink` notes a freeze that such a hello is the first to tell.

**Test.** `relay.FreezeCount.HasALoneFreezeOfAStudentWhoHasOneRelay`.
