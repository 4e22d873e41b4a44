# An export could be spoiled or short with no word

Independent tests of the operator's upkeep and of the pages found these.

**How it showed.** Two exports to one name left a file with no picture. An archive that stopped early was exported in silence.

**Cause.** They shared a draft, and nothing looked for the mark of the end.

**Fix.** The draft is locked. A missing end and damaged bytes are named on standard error. The exit code at first stayed 0, and [is now 3](v06-p18-partial-export.md).

**Tests.** `Replay.AnExportIsRefusedWhileAnotherWritesItsFile` and `Replay.AnExportSaysWhyItMayNotBeTheWholeLecture`.
