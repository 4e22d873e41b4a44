# Behind a Wi-Fi sign-in page, the player blamed the servers

**Found by** a field test.

**How it showed.** The network answered every request with its own page. The player said "The lecture's servers are down", and that the student had nothing to fix.

**Cause.** Any request that failed within 2.5 s counted as proof that the network worked.

**Fix.** A web page in place of the answer of `/join`, or the status 511, gives the new state "Sign in". It lasts while the page tries other relays, whose false answers the browser hides from it.

Over HTTPS such a network shows a false certificate. `fetch` then fails with the same bare `TypeError` as at a closed port, as it does after a redirect to the network's own site. So a script has no grounds to
blame the servers for a quick failure. That state is now "Cannot connect". It names both causes, and how the student can tell them apart.

**Test.** `web/tests/witness.test.js`; the cases of a sign-in page fail without the fix. Behind a proxy that played such a network for 20 s over HTTP, Chromium said "Sign in", and played 1 to 2 s after it.

**One test changed.** `states.test.js` wanted "servers are down" after a relay was killed, which is that guess. It wants the new words, at the same moment.
