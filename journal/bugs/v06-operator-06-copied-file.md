# A copied config file undid an encoder's move

**Found by** an independent test of the operator's tools.

**How it showed.** After the manual's steps for changing voters, a replaced standby came back as generation 0, and the fleet shunned it.

**Cause.** The generation stood only in the new host's file, and other steps of the manual copy a file over that.

**Fix.** An encoder stores its generation, and never starts with a lower one. The manual also has the keys put in every file.

**Test.** `test_a_moved_encoder_serves_on_with_a_file_that_lacks_its_generation` in `operations.hall_status`.

**Cost.** One small file in `fleet.state_dir`.
