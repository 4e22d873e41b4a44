# The checker passed runs that break a promise

**Found by** a reading of the checker against the promises, and by the second checker, which failed runs that this one passed.

**How it showed, and the fix.** Each excuse had been added after a run failed.

| the excuse | now | test in `tests/lab/check` |
|---|---|---|
| After a severe block, one key was allowed although pictures were back. | It is gone. | `Excuses.NoKeyIsSentOncePicturesAreBackAfterALongBlock` |
| A `refused` in the viewer's own record ended a wait, even with a seat in hand. | It ends one only if the viewer has no seat, and a relay recorded refusing or redirecting it in the 10 s before. | `Excuses.ARefusal*` |
| A cut between a viewer and its counting relay started the 5 s of check 4 again. | Only a loss to the encoder does. | `Excuses.ACutFromTheRelay...` |
| After a kill of the counting relay, the 5 s began up to 1.5 s late. | They begin at the kill. The figures below lack this. | `Excuses.TheFiveSecondsStart...` |
| A standby that was behind explained every key. | Each such spell explains the next key, and those that the standby verified. | `Standby.ExplainsOneKeyAndThoseThatItTakes` |
| A loss for good undid a miss of check 11 just before it, and a shortage lasted to the end. | Cases are judged up to the loss, and again once enough viewers have left. | `Seats.AreJudged*` |
| Check 12 excused any key in the 4 s after a return. | Only one that was sent before the return. | `Masked.NoPictureGoesOnFromAKey...` |

**Where a first idea would have been too harsh.**

- One key for each start of a standby fails a standby that is cut off twice. The promise forbids only keys that a viewer causes.
- A refusal with no grounds breaks no promise by itself, so it has no rule. It ends no wait, and since the student is shown it, it still counts as an eviction.
- The cut from a counting relay still earns one key. Check 5 grants it when that relay "was blocked for 1,500 ms", and the second checker reads it so too.
- A relay does not record telling a viewer that no key can be made. That refusal is believed if a relay seated or released the viewer in the 10 s before.
- The first form let a standby explain any key that it took. A restarted one then excused a cached key from before its start (seed 7400492). `Standby.ExplainsNoKeyThatWasMadeBeforeItStarted` shows that.

**What it showed.** These are the 2,000 seeds from 7,400,000 with the cores of 0d73cb9, and how many break each rule. "After" is that first form, so it lacks the one `recovery.key_caused`. The other rules have the same counts.

| | seeds that fail | `recovery.key_sent` | `membership.left_out` | `join.late` |
|---|---|---|---|---|
| before | 219 | 63 | 16 | 74 |
| after | 287 | 145 | 23 | 75 |

Eight cases of `tests/lab/sim` then failed, and were marked: four as `stuck`, three as `needless-key` and one as `left-out`.

**A still image.** Commit f4e18a7 stopped noting a still image as a block. That is right by the letter, and stricter: the encoder goes on making frames, so nothing acts on the stream.
