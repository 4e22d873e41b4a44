# fleetpage/12: the table of relays hid its counts on a laptop

**Found by** an independent test of the fleet page.

**How it showed.** At 1,024 px four columns were out of view, and with long names all the counts were at 1,280 px.

**Cause.** No cell could wrap, and the cards began only under 900 px.

**Fix.** The site, the address and the parent wrap, and the cards begin under 1,200 px.

**Test.** "every column of the relays is in view" in `web/tests/fleet.test.js`.
