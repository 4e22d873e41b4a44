# `check` judged what servers had recorded before the run

**Found by** an independent test of the operator's tools (ops4/01 and ops4/13), which followed the manual's load test on a running fleet.

**How it showed.** After a fleet was restarted with `--records` one host at a time, `check` said that a log was missing; 0.4.0 reported false violations. After a second load test on the same servers, it failed checks 1, 3 and 4 thousands of times.

**Cause.** The checker's run had an end and no beginning. A server that records talks for a while to one that does not yet. And every swarm gives its viewers the same ids, so the first swarm's frames were held against the second one's records.

**Fix.** No log is demanded from more than 3 s before the run's start. Only checks 9 and 10 are judged there, until 3 s after the last server began to record and the last earlier swarm left. What a relay recorded by then about a viewer of this run is about another viewer, and is passed over. Frames from before are still known, since the run's chains go back to them.

**Test.** `BeforeTheRun.*`, which also shows that a missing log or a false declaration is still caught from 3 s before.

**Cost.** The first fix left out all that came before the run, whole logs too, which a second reader caught. A rule that is broken several times before the run counts once. A simulation has no such time.
