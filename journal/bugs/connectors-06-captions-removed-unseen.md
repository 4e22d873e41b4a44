# Captions were removed without ever having been in sight

**Found by** two independent tests, of captions and of the player (`player/02`).

**How it showed.** After an outage of 42 to 51 s, or with one long post and large letters, the lines in the middle never came into the box.

**Cause.** Each row left at most 15 s after it had been added, in sight or not. The tests counted rows as they were added.

**Fix.** A row's time starts once it is wholly in the box, and is at least 1.5 s. With over 15 s left to read, each row's time shrinks with the square root of the backlog. A row that is taller than the box was never seen to its end either, and is now scrolled.

**Test.** `web/tests/caption_sight.test.js`, which measures the rows against the box. Without the fix some are never inside it.

**Cost.** A backlog delays the live lines for longer than 15 s. By the formula, a minute of speech takes about 45 s.
