# MPEG-TS that was cut between two packets looked whole

**Found by** the work on [inputs](../inputs-without-guesses.md).

**How it showed.** With such a copy at the leader, the class was told "ended" before the standby's rest followed.

**Cause.** Only the file's size was checked.

**Fix.** A file that ends within a picture or a bunch of sound counts as cut short too, so its source is lost first and the standby takes over.

**Test.** `input.WholeRecording.ThatIsCutBetweenTwoPacketsOfAPictureSaysSo`.

**What remains.** A file that is cut exactly between two frames has the bytes of a whole, shorter one, and still ends as before.
