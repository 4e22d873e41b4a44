# A student who waited at "Full" was never told of the end

**Found by** an independent test of the player.

**How it showed.** The seated pages said "Ended" and kept their seats. The waiting page went on promising a seat.

**Cause.** Only a viewer with a seat was told the source's state.

**Fix.** `/join` says `"ended":true`, and a page that is refused asks it every 10 s. So it learns of the next lecture too. The messages between viewer and relay are unchanged.

**Cost.** One small request every 10 s from each waiting page, which is told up to that late.

**Test.** "a student who waits for a seat is told of the end" in `web/tests/states.test.js`, and a case in `witness.test.js`. Both fail without the fix.
