# enc2/04: the leader's broken download ended the standby's whole copy

**Found by** an independent test of the standby's fixes.

**How it showed.** Viewers got 7 s of 20. In 0.4.0 the standby took over.

**Cause.** Since [encoders/03](encoders-03-recording-plays-again.md), a standby ended when the leader did, wherever that was.

**Fix.** That rule is gone. A standby is told only the leader's place, which runs on past the end, and its own copy ends when it gets there. A recording that breaks off counts as lost before it counts as ended,
so the leader does not keep its rank for a second, and the standby takes over at once.

A standby that hurries to that place no longer shows a picture that is long past when its queue runs empty. The old rule had hidden that after the end.

**Test.** `test_a_whole_copy_goes_on_when_the_leaders_download_is_cut_short` in `tests/operations/standby_input_test.py`.

**Cost.** A standby that starts after the end reads through its copy, without decoding, before it says so. A recording that is cut short is "disconnected" for 0.3 s before it has "ended".
