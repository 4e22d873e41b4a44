# A recorder's clock misplaced a pause, or opened a lecture to later classes

The first was a known issue. An independent check of the clients' record found both on real processes.

**How it showed.** A recorder whose clock had been 25 s fast, and that was down for a pause, served 25 s from off the record. A hall's recorder that was an hour ahead for 2 s made both recorders open the lecture to the next class's links.

**Cause.** A recording's clock followed every leap forward, began again from the machine's at a restart, and was compared with control's dates as if all three agreed.

**Fix.** It runs steadily from the first entry. Control tells its time with each answer, and the note keeps the clock's lead over that and the date of its epoch's beginning. After a restart, whichever of control and the source is heard first sets it again. In a hall, the next lecture's plan bounds the date of the last picture.

**Not built.** Dating entries by control's time itself: a recorder with a wrong clock that restarts while it is cut off would then change clocks in mid-lecture.

**What no recorder can know.** If its clock changes during a restart, and it then hears neither control nor the same epoch, nothing relates its two lives. Its earlier entries are then judged on its later clock, which is off by that change.

**Tests.** `Timekeeper.PlacesAPause…`, `Timekeeper.FindsItsClockAgain…` and `Upkeep.AClockThatIsAhead…`.
