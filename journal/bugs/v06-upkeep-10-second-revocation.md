# In a hall, a second revocation undid the first

**Found by** an independent test of a campus's upkeep.

**How it showed.** `revoke` ran on the encoder, and its line went into every relay's file, as it said. The next `revoke` printed a line that lacked the first student, who was let in again.

**Cause.** The line is made from the file of the host that runs the command. Neither the command nor the manual said to change that file, or to reload the recorders.

**Fix.** Both now say so (c6959db1). Only the advice changed: an operator who leaves that file out still loses the first revocation.

**Test.** The last assertion of `test_a_recorder_takes_a_revocation_though_its_certificate_does_not_load` in `operations.shutting_out` reads the advice.
