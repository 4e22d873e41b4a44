# A notice covered captions in a large player

**Found by** an independent test of the player.

**How it showed.** At 960x540, the upper rows of a backlog lay under "Ended" or "Paused" until they were removed.

**Cause.** The notice made way for captions only in a player of under 512 pixels.

**Fix.** It does so at every size. Its advice shows again when the last row has gone.

**Test.** The test of captions on a phone in `controls.test.js` now also tries two large sizes.
