# A student who was let in from "Full" got the whole minute of captions

**Found by** an independent test of the player.

**How it showed.** All 12 lines of the wait covered the lecture.

**Cause.** The page kept every line that was younger than itself.

**Fix.** It counts from its first seat. Of earlier lines it shows the last three, if they are under a minute older.

**Test.** The second test in `web/tests/caption_sight.test.js`, which got six lines without the fix.
