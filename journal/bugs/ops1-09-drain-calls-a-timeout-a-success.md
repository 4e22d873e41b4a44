# `drain` called a timeout a success

**Found by** an independent test of the operator's tools.

**How it showed.** A relay timed out while it still fed another relay. `drain` printed "It has stopped" and exited 0.

**Cause.** The command counted only seated viewers, while the relay also waits for child relays and for viewers that it only counts.

**Fix.** The command counts all three, says what was left and exits 1. Why the child did not move is a separate fault, in the relay.

**Test.** `operations.commands`, `test_a_drain_that_leaves_a_child_relay_has_failed`.
