# A retired relay took its attendance with it

**Found by** an independent test of the operator's tools (bursar/12).

**How it showed.** A student watched while control was down. The relay was retired and stopped as soon as control was back, and the student was in no attendance.

**Cause.** A relay tells control every 5 s. At its exit it only stored what was left, for a next start that a retired host never has. So any retirement could lose its last seconds too.

**Fix.** It stores that, tells control once more, and then stores what is still left.

**Test.** `AttendanceTaker.TellsControlItsLastSecondsWhenItIsStopped`.

**Cost.** If control does not answer, a relay with something to tell takes up to 3.5 s longer to stop.

**What remained.** `host retire` did not wait for the report. If the relay is killed within those 5 s, or control does not take its last call, the stays are only in its `fleet.state_dir` until it runs again.
An independent test (proctor/02) showed that with two silent control hosts of three: the first used up the last call's 3 s.

**Second fix.** A relay's report says whether it has stays that control has not taken, and `host retire` waits until it has none. Of a relay that is down and may have some, the command says so and exits 1. The test is `RetiredRelayTest` in `operations.catalogue_copy`.
