# `doctor --id` passed a relay that was down

**Found by** an independent test of the operator's tools.

**How it showed.** A voter that was not running, and a relay with the old secrets, gave only a `skip` line.

**Cause.** Every error from the selected relay's admin port was a skip.

**Fix.** It is a failure. For a relay with no admin port, `doctor` warns, and tries the secret on its fleet port.

**Test.** `operations.doctor`, `test_a_relay_that_is_down_or_runs_with_an_old_file`.

**Cost.** `doctor --id N` now fails on a host that cannot reach that relay's admin port.
