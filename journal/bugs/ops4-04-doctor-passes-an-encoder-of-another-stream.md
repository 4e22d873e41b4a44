# `doctor` passed an encoder of another stream

**Found by** an independent test of the operator's tools.

**How it showed.** After `fleet.stream` was changed and only the relays were restarted, `doctor` printed a `skip` and exited 0. 0.4.0 failed it.

**Cause.** The refusal of another lecture's server was an error like any other, and `doctor` skips an admin port that it cannot use.

**Fix.** It has a type of its own, and is a failure. On the leader's host, `doctor` also fails a standby that hears too few relays, as one of another stream does.

**Test.** `operations.doctor`, `test_an_encoder_that_still_runs_with_the_old_stream`.

**Cost.** None.
