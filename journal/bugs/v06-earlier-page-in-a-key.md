# A key holds its slide as that first appeared (open)

**Found by** reading, and then shown in a unit test. It was not tried on real processes.

**How it shows.** A checkpoint or a join key replays the frames that drew the slide, and then corrects them. So a part that was taken off before recording began is in the archive's bytes, if it was under a quarter of the slide's detail. No copy or export has it, and no player shows it.

**Not fixed.** Each cure that we found needs a trial that has not been run:

| cure | risk |
|---|---|
| Replay only if nothing has gone. | A pointer that has moved would make nearly every join key two to five times as large. |
| Mark a key with the age of its first frame, and make a fresh one for a recorder. | Nearly every join would then have a padding OBU, which no hardware decoder has been tried with. |
| After a pause, a recorder takes only fresh keys. | An encoder of 0.6.0 makes none for a still slide, and a relay's backlog may have none. |

**Test.** `Av1Source.PutsNothingThatHasLeft…`, which is expected to fail.
