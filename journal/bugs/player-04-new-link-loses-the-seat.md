# A new link in the same tab lost the seat

**Found by** an independent test of the player.

**How it showed.** In a full lecture, a watching student opened another good link, and in half the tries was told "Full".

**Cause.** The page kept its seat only in the current entry of the history. A new fragment makes a new, empty entry, and the page's parting note was copied from that.

**Fix.** The page keeps its memory in a variable. It writes the seat into the new entry too, for browsers that block storage. It never writes the old link's pass there, which would hide the new ticket.

**Test.** `web/tests/memory.test.js`, with and without storage. Both fail without the fix.
