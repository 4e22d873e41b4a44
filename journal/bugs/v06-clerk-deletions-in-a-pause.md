# A deletion in a pause is still placed by clocks

**Found by** an independent test of [the last fix](v06-sacrist-01-02-04-deletion-at-a-blank-recorder.md) (clerk/01 to 06). All are open. In the first five, one recorder was down at the deletion.

| find | what else happened | what came | before that fix |
|---|---|---|---|
| 01 | All clocks were set back 2 minutes while the deleting recorder was stopped. | What was recorded afterwards was erased. | right |
| 02 | The same step, while the other was down. | The recording came back. | right |
| 03 | The deleting recorder was retired before the end. | The recording came back. | wrong |
| 04 | One clock of two machines was fast. | What was recorded afterwards was erased. | wrong |
| 05 | One clock was fast, and the command was repeated. | The other recorder kept nothing of what followed. | wrong |
| 06 | A backup was restored with `cp -an` to a recorder that never had it. | It was removed. | right |

"Before" is c6d16b44, in which such a deletion was also [dropped at the lecture's end](v06-bursar-01-deletion-in-a-pause-undone.md).

**Cause.** A deletion travels as a date. A blank archive has no entry by which to compare two clocks, so the notes' leads over the campus's time serve. One may be missing, or be from before a step. For 03, only an expired note is passed on.

**Why the fix stays.** It brought 01, 02 and 06. But what it cured is likelier: data was lost with one fast clock, and a deletion with no wrong clock at all.

**What was tried.** No further fix, for want of time. A deletion could travel as its pause's revision, which each recorder places by itself. That needs no clock, and should cure 01, 02, 04 and 05.

**Tests.** `DeletedInAPause.BeforeTheCampussTimeStepsTakesNothingLater` and `IsPassedOnBeforeTheLecturesEndToo` are expected to fail. The scripts in `tests/finds/clerk/` show all six.
