# enc3/02: a standby whose download had stalled played part of the recording again

**Found by** an independent test of the standby's fixes.

**How it showed.** The standby's download was stalled when the leader's copy ended. The standby took over, and showed the class second 6.5 of 20 after the end. In one run it replayed over 10 s. 0.4.0 replays too.

**Cause.** A standby compared its place with the leader's only by the last picture that it had shown. A picture that stands because nothing more came looked like a slide, so the standby stayed live.

**Fix.** It also compares how much it has read. Once the leader is 0.5 s past that, the standby has no live source, and it hurries to the leader's place when the download goes on.

**Test.** `test_a_standby_whose_download_stalls_plays_nothing_after_the_end` in `tests/operations/standby_input_test.py`.

**Cost.** If the leader is lost during the stall, its place runs on, and the class misses what lay between, as it would with a live source.
