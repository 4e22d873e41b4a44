# record/04: `status --wait` called a standby ready that had just been stopped

**Found by** an independent test of the promises under faults.

**How it showed.** It returned 0.03 s after the standby's restart. Restarting the leader then froze everyone for up to 1.7 s.

**Cause.** The leader believes a heartbeat for 2 s, and the command took its first good answer.

**Fix.** An answer gives the age of the oldest heartbeat that it rests on, and `--wait` takes none that is older than the command. That covers relays and a kill, which a farewell message would not.

**Test.** `test_status_does_not_wait_on_the_word_of_a_standby_that_has_gone` in `tests/operations/standby_test.py`. The command exited 0.

**Cost.** `--wait` takes 1 to 2 s on a fleet that is well. Without it, `status` still learns of a death only after the 2 to 3 s that the manual gives.

**The find's script** still fails about one run in three. It reads `holdfast_standby_ready` from the standby as the command returns, but the metrics are renewed once a second, and the standby's heartbeat carries the same word sooner.
In ten runs that went on reading, the metric was 1 within 0.5 s and stayed so. The script's control fails in the same way.
