# A restored control service moved a pause that a recorder had missed

**Found by** an independent test of pauses under faults.

**How it showed.** A recorder was cut off from control through a pause. Control was restored, and heard that recorder before the other hosts. The recorder kept and served the whole pause.

**Cause.** It took control's "nothing new" as proof that no pause had begun. The fix of annals/03 doubted that only in a recorder's first minute with a lecture.

**Fix.** A recorder cannot see a restore, but it sees the break in control's answers. After a break of over 1.5 s, `Assurance` takes no proof from them for a minute, and pauses are placed by their dates. The proof from before the break stays.

**Cost.** In that minute, a step of control's clock can move a pause back as far as the break. Each further break begins the minute again.

**Test.** `Timekeeper.PlacesAPauseThatItMissedLate…`.

**What that left,** found by reading. The pause was still misplaced if no host that knew it reached control within that minute, or if it began with the newest bulletin and the recorder had started after the restore. Both guessed at a restore, which control knows of. So the merge now marks each pause that the catalogue lacked as `was_lost`, and a recorder that lacks it too believes its dates (`Timekeeper.PlacesAPauseThatIsHandedBack…`, and the script's `late`).
A host also hands its bulletin back when a newer one lacks only a pause (`RecordingPauses.AreHandedBack…`).
The minute stays, for pauses that come back with no merge, as when a newer backup replaces an older one.

**Cost of that.** One field in the bulletin, and one more revision after a restore. If control's clock was wrong when such a pause began, a recorder that missed it erases by the wrong date, as one does that was down.

## Nine frames that were not private

One run with an emptied control counted 9 private frames. Its note's dates show that the machine's clock had stepped 70 s ahead before the pause. The script's sender then makes up those 70 s at once, so its pictures are late, and the script calls a frame private by when a student got it.
With such a step 2 to 4 s before the pause, three runs counted 28, 102 and 106 frames. In two we decoded them, and all had the public colour. With a step 25 s before, or none, three runs counted none.

In one of those runs the recorder heard of the pause's end before it heard of the step, and lost 14 public seconds. A beginning would have moved alike. So a date that is yet to come is now measured from the bulletin's own date (`Timekeeper.PlacesAMissedPauseThoughItAlsoMissedAStep…`).
That gives only a bound: after a restore, until most machines have agreed on the time again, a recorder cannot know of a step that is shorter than the pause's age. That is open (`Timekeeper.MovesAMissedPause…`, which is expected to fail). A placed pause never moves, and a later change of the time does not say whether it came before the pause or after.
