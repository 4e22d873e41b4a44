# A key held its slide as that first appeared

**Found by** reading, and then shown in a unit test and on real processes.

**How it showed.** A part of a slide that was taken off before recording began was in the archive's bytes. No copy or export had it, and no player showed it.

**Cause.** A checkpoint or a join key [replays the frames that drew the slide](../av1-joins.md), and then corrects them. By reading, it could give away more: a flip is coded as a change of the slide before.

**Fix.** A campus's encoder replays nothing. Each of its keys is one lossless picture, as it already was for any page that has scrolled. Only a campus has pauses, and a hall's key already replays nothing of an earlier sender.

| not built | why |
|---|---|
| Replay only if nothing has gone. | A flip always depends on what went. |
| Replay until the encoder hears of a pause, or of a recorder. | One that is cut off from control would hear too late. |
| Mark a key with the age of its first frame, and make a fresh one for a recorder. | Nearly every join would have a padding OBU, which no hardware decoder has been tried with. And the key that a relay keeps for an absent recorder could be useless. |
| After a pause, a recorder takes only fresh keys. | An encoder of 0.6.0 makes none for a still slide, and a relay's backlog may have none. |

**Cost.** On a campus, a joiner's key of a still page is larger: by [earlier figures](../av1-joins.md), 514 kB in place of 288 for prose, 321 for 176 for code, and 286 for 114 for a photograph. The scenarios already charge 720 kB. A lecture that opened under 0.6.0 keeps its old encoders, and the bug.

**Tests.** `Av1Source.PutsNothingThatHasLeft…`. On real processes, a part of a drawn pattern was covered 6 s before `--record`. The archive's first key had four pictures in 77 kB before the fix, and has one in 226 kB.
