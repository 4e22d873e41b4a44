# The browser tests failed on a fresh Debian 12

**Found by** running the README's commands and `.ci/run` in a new, minimal Debian 12 that `debootstrap` had made.

**How it showed.** `./run.sh` installed all it needed, and its trial of `lecture-small` held. But several browser tests ended with "Cannot read properties of undefined (reading 'closeAllConnections')".

**Cause.** Two helpers of the tests chained a call on what `http.Server.close()` returns. That is the server in Node.js 20, which our machines have, and nothing in Debian's Node.js 18.

**Fix.** They make the two calls one after the other. The product was not affected.

**Test.** `browser.accessibility`, `caption_sight`, `controls`, `decoder_trial` and `download` show it, on Node.js 18 only.
