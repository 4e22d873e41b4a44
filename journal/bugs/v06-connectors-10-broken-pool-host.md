# A pool host on which no encoder could start was given them for ever

**Found by** an independent test of the connectors.

**How it showed.** Encoders went from port to port of one broken host, which was called good.

**Cause.** A failed encoder left its host the emptiest. Only a process that could not be spawned was a fault of the host.

**Fix.** The agent starts an encoder of no lecture at first, and after any encoder has failed to start. If that fails too, the host is failing until it passes.

**Test.** `test_agents_that_can_run_no_encoder_get_no_lecture` in `operations.own_name`. `test_a_lectures_bad_input_takes_no_agent_out_of_service` guards the other side.

**Not taken.** Avoiding the last host would send a lecture back and forth between two broken ones. Counting failures against a host would let one lecture's missing file take the whole pool out of service.

**Cost.** One short process at an agent's start, and at most one every 2 s while encoders fail.
