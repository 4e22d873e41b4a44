# `doctor` passed a doubled relay, and an encoder that refused its token

**Found by** an independent test of the operator's tools.

**How it showed.** `doctor` exited 0 with two relays of one id. After a change of `fleet.admin_token` it skipped the fleet's checks, and so passed a relay that was cut off.

**Cause.** It had its own list of bad states, and took a 401 for a listener that is out of reach.

**Fix.** It fails every relay that the fleet page shows in red, and a 401.

**Test.** `test_two_relays_with_one_id` and `test_an_encoder_that_still_runs_with_the_old_admin_token` in `operations.doctor`.
