# Scripts were told "reconnecting" while a healthy tab was in the background

**Found by** an independent test of a long lecture.

**How it showed.** The title said "Live", and every `holdfast:status` event said `reconnecting`.

**Cause.** The core goes by the pictures that it displays, and a hidden tab displays none. The page corrected that for its bar, but announced the core's own state.

**Fix.** The event carries the bar's state whenever that is a `ViewerState`. So it also stops saying `live` when the decoder has stopped.

**Test.** "a background tab is live while frames come" in `web/tests/states.test.js`, which fails without the fix.
