# A recording is called ready while one recorder still codes it (open)

**Found by** [the campus's check](../campus-check.md#wrong-guesses), which was then changed to wait for both recorders. It is the second half of K21, and [the first](v06-operator-05-connectors-05-unkept-lecture.md) is fixed.

**Cause.** The list gives the state of one note: the longest, or of equal ones the first recorder's.

**Not fixed.** No fix was tried. The list would have to say `coding` while any recorder's copy is unfinished.

**Test.** `test_a_recording_is_not_ready_while_either_recorder_still_codes_it` in `operations.retire`, which is expected to fail. It has stand-ins for the recorders.
