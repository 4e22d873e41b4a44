# operator/02 and fleetpage/10: students were turned away, and no refusal was counted

**Found by** two independent tests, of the operator's tools and of the fleet page.

**How it showed.** With one relay behind a firewall and the others full, 4 of 16 students were refused for 30 s, and `status` exited 0. With keys blocked, ten were refused and the count stayed 0.

**Cause.** In both cases the viewer makes the refusal itself, from a chain of redirects or from a notice. Relays counted only their own final refusals.

**Fix.** A relay counts a viewer that it redirects again, 3 s or more later, with no newer frame. It also counts a seat that is given up for want of a key, whose visit ends as `no_key`.
Refusals that go on for over 10 s are red even beside free seats, and the card names the relays that have those seats.

**Test.** `tests/core/relay/refusal_count_test.cpp`, and `DiagnosisTest.RefusalsThatGoOnBesideFreeSeatsAreAFaultAndNameTheRelayThatHasThem`.

**Limits.** The seats of a relay that students cannot reach still count as free, since no server can tell which students can reach it.
That is left. The seats are free, so the figure is true and breaks no promise, and the refusals beside them are red.
