# A page that had shown "Ended" hid the next lecture

**Found by** an independent test of the player.

**How it showed.** A tab that stayed open said "You can close this page" while the next lecture was full, had not started, or refused its link. The next lecture also began zoomed, at the picture's edge.

**Cause.** The page remembers the end, so that stopping the servers is no news. Only new pictures undid that, and it outranked every other state.

**Fix.** The end is now the latest word of a relay: of the stream if the page has a seat, and of `/join` if not. A refused ticket undoes it too. The core calls the wait for a second lecture a pause,
so the page says "Not started" until a frame has come. The zoom goes with the picture.

**Not chosen.** A list of the states that the end may hide. It would keep "Ended" over a next lecture whose encoder has died, and would show "Full" when a relay drains after the end.

**Cost.** A relay that is restarted after the lecture, with no encoder, now gives open pages "Not started", as it does new ones.

**Test.** `web/tests/witness.test.js`. Three cases of "the end does not hide" fail without the fix. `states.test.js` checks the zoom.
