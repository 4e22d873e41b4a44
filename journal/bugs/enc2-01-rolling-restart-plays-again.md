# enc2/01: a rolling restart played an ended recording again

**Found by** an independent test of the standby's fixes.

**How it showed.** After the end, the standby was restarted, and then the leader. The class saw the whole recording again.

**Cause.** A standby that starts after the end shows no picture, and so had no place to tell of once it led.

**Fix.** A source that is off gives the leader's place as its own, with or without a picture. An ended standby also no longer waits 3 s for a leader that has ended too, since one that restarted in that time would have led from the start.

**Test.** `test_restarting_one_and_then_the_other_plays_no_ended_recording_again` in `tests/operations/standby_input_test.py`.
