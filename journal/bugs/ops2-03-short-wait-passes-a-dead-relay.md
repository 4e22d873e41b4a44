# ops2/03: a short `status --wait` passed a relay that had died before it

**Found by** an independent test of the fix of record/04.

**How it showed.** After a relay was killed, `status --wait 1` exited 0.

**Cause.** When time ran out, the last answer was judged whatever the age of its news.

**Fix.** "Well" on old news is no answer, so the command goes on until each server is heard or missed. Failing at the deadline instead would have failed a healthy fleet, whose heartbeats may be 5 s apart.

**Cost.** A short wait can run over, by as long as it takes to miss a relay: about 3 s in a small fleet.

**Test.** `WaitTest` in `tests/operations/commands_test.py`.
