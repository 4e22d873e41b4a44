# A caption that was repeated at another relay stopped all captions for 60 s

**Found by** an independent test of the inputs and captions.

**How it showed.** Line 1 got 202 from a relay that died. Line 2 named it with `after` at another relay, where line 1 was then repeated. All lines got 200, and none was shown for 60 s.

**Cause.** A relay made a line with no `after` follow the newest that it knew. For the repeat that was line 2, so the two waited for each other, and all later lines for them.

**Fix.** A relay guesses only for a post with no key, which cannot be a repeat. A client can still make a ring with its own `after`, so a viewer breaks one at once, at the line that came last.

**Test.** `CaptionDesk.APostThatMayBeARepeatFollowsNoLineThatItDoesNotName`, and `Captions.LinesThatNameEachOtherAreShownAtOnceAndHoldUpNoOthers`, which showed nothing without the fix.

**Rejected.** Leaving `after` empty if a known line names the repeat. That misses a post of several lines, of which only the last is named.

**Cost.** A post with a key and no `after` keeps its order only against posts at the same relay, which is all that the manual promised.
