# Students who were dropped by a stopping relay left no `visit` line

**Found by** two independent tests, of the operator's tools and of the fleet page (`fleetpage/11`).

**How it showed.** After a drain timed out, a search by support code found nothing for the students who had lost their picture.

**Cause.** A visit was logged only when its seat was released, and a relay that stops releases none.

**Fix.** When its loop ends, for any reason, the relay logs each open visit with the end `stopped`. It changes no membership and sends nothing.

**Test.** `operations.commands`, `test_a_relay_that_stops_logs_the_visits_that_it_cuts_off`.
