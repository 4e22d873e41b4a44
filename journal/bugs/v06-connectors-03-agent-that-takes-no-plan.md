# Hosts that did no work kept getting it

**Found by** an independent test of the connectors, and a review of the design (R3).

**How it showed.** Agents with a wrong `control.public_keys` were given lectures, which stayed dark with no fault.

**Cause.** `status` knew that a host took no plan, and steering did not. An encoder that its agent never mentioned counted as running. And a side thread went on reporting for a loop that stood still.

**Fix.** `HeardHost::fault` is the one test of health, for steering and for `status`. On a failing agent only an encoder that has started counts. A relay that takes no plan gets no lecture, and one with another fault is taken last. A report is sent for only 2 s after the loop made it.

**Test.** `test_agents_that_can_run_no_encoder_get_no_lecture` in `operations.own_name`, and `test_a_relay_whose_loop_alone_stands_still_is_down` in `operations.hosts_health`.

**Cost.** A lecture that opens in a host's first 5 s of refusing plans waits that long for another.
