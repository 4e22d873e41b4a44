# MPEG-TS that was cut between two packets looked whole

**Found by** the work on [inputs](../inputs-without-guesses.md).

**How it showed.** With such a copy at the leader, the class was told "ended" before the standby's rest followed.

**Cause.** Only the file's size was checked.

**Fix.** A file that ends within a picture or a bunch of sound counts as cut short too, so its source is lost first and the standby takes over.

**Test.** `input.WholeRecording.ThatIsCutBetweenTwoPacketsOfAPictureSaysSo`.

**A cut exactly between two frames** has the bytes of a whole, shorter file, so only the standby's copy shows it. A leader whose file has ended now tells the class "disconnected" for as long as the other encoder says that its own is playing (`relay.APair.TellsOfNoEndWhileTheStandbysCopyGoesOn`). The standby takes over 1 s later, as before, and that second is not shown.
