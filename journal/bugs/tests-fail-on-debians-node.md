# The browser tests failed on a fresh Debian 12

**Found by** running the README's commands and `.ci/run` in a new, minimal Debian 12 that `debootstrap` had made.

**How it showed.** `./run.sh` installed all it needed, and its trial of `lecture-small` held. But several browser tests ended with "Cannot read properties of undefined (reading 'closeAllConnections')".

**Cause.** Two helpers of the tests chained a call on what `http.Server.close()` returns. That is the server in Node.js 20, which our machines have, and nothing in Debian's Node.js 18.

Others never ended: they claimed ports by abstract sockets, to which Node.js 18 seems to give one name, so the search for a free port went on for ever.

**Fix.** A port is claimed by a socket on the next one. The helpers make the two calls one after the other. The product was not affected.

**Test.** `browser.accessibility`, `caption_sight`, `controls`, `decoder_trial` and `download` show the first, and `blame` and `failover` the second, on Node.js 18 only.

**What it leaves.** Two Firefox cases, in `browser.scaling` and `obstacles`, fail with Firefox 140. That is what a system without Debian's security updates gets. They pass with the current Firefox ESR.
