# enc3/02: a standby whose download had stalled played part of the recording again

**Found by** an independent test of the standby's fixes.

**How it showed.** The standby's download was stalled when the leader's copy ended. The standby took over, and showed the class second 6.5 of 20 after the end. In one run it replayed over 10 s. 0.4.0 replays too.

**Likely cause.** The stalled copy still counts as live, and `kEndIsKnown` in `src/core/encoder/leadership/inputs.cpp` assumes that a standby's copy is over within 1 s of the leader's.

**Open** as `stalled-standby-replays`. No fix was tried yet.

**Test.** `test_a_standby_whose_download_stalls_plays_nothing_after_the_end` in `tests/operations/standby_input_test.py` is expected to fail.
