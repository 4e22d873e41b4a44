# A load test that ended turned a healthy fleet red

**Found by** an independent test of the fix of ops7/09.

**How it showed.** About 12 s after `holdfast swarm` ended or was interrupted, the page said that a class had fallen silent, and `status` exited 1.

**Cause.** The swarm's viewers did not close their connections, so every visit ended in silence.

**Fix.** Once its records are complete, the swarm closes every connection, as a closed tab does. A trial's swarm still ends silently, so that its relays record what they did before.

**Test.** `test_a_swarm_that_ends_is_no_lost_class` in `operations.thin_links`.

**Cost.** A swarm takes up to 1 s longer to end.
