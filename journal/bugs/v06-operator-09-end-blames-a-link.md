# The end of a hall's lecture was shown as a fault of a link

**Found by** an independent test of the operator's tools.

**How it showed.** After `lecture end`, a card said that a relay had been cut off for 0.5 s.

**Cause.** A relay attaches anew for each lecture, and counted the time since the last one had fed it.

**Fix.** That count begins again with each lecture.

**Test.** `test_a_change_of_lectures_is_no_fault_of_a_link` in `operations.hall_status`.

**What failed.** The first test had one relay, which attached soon enough, so it passed without the fix.

**Cost.** None.
