# A standby that was only in the file was not missed

**Found by** an independent test of the operator's tools.

**How it showed.** `status` exited 0, and `doctor` advised `fleet.voters = []`, which no command accepts.

**Cause.** Neither saw that the running encoder had been started as a lone one.

**Fix.** Both fail, and say to restart it.

**Test.** `operations.doctor`, `test_a_standby_that_the_running_encoder_does_not_know`.

**Cost.** None.
