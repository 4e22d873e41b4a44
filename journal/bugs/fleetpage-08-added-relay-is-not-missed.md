# fleetpage/08 and operator/07: a relay that was added later was not missed

**Found by** two independent tests, of the fleet page and of the operator's tools.

**How it showed.** A relay that was added as the manual says stopped, and left the page after a minute. `status` exited 0, as it did if the relay never started.

**Cause.** Only the file that the encoder read at its start said which relays the fleet should have.

**Fix.** A relay says in its heartbeat that its own file lists it. `status` also compares the answer with the file that it has read.

**Test.** `DiagnosisTest.ARelayThatOnlyItsOwnFileListsIsMissedWhenItStops`, and `test_status_misses_a_relay_that_was_added_to_the_file` in `tests/operations/standby_test.py`.

**Limits.** Only `status` and `doctor` know of a relay that has never started and is not in the encoder's file.
