# ops2/04: retiring one of two voters by the manual never got past "wait until it is ready"

**Found by** an independent test of the manual.

**How it showed.** After the drain, the restarted standby "does not hear most voters" for good.

**Cause.** While the encoders' lists differ, the key fence needs most of each. The manual drained the voter first, which took the old list's majority away. `doctor` was right: that standby could have made no key.

**Fix.** The manual changes the voters while the relay still runs, and drains it afterwards. The fence stays as it is. The find's script follows the old order, so it still reports a standby that is not ready, which is true.
An encoder now also logs `voter has no section` at its start. It used to start with such a voter in silence.

**Cost.** Retiring a voter restarts each encoder twice.

**Test.** `test_one_of_two_voters_is_replaced_while_it_still_runs` in `tests/operations/standby_test.py` follows the new step. It passes on the old program too, since only the manual was wrong.
`test_an_encoder_warns_of_a_voter_that_has_no_section` shows the warning.
