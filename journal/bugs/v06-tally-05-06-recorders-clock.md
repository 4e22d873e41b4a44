# A recorder's clock misplaced a pause, or opened a lecture to later classes

The first was a known issue. An independent check of the clients' record found both on real processes.

**How it showed.** A recorder whose clock had been 25 s fast, and that was down for a pause, served 25 s from off the record. A hall's recorder that was an hour ahead for 2 s made both recorders open the lecture to the next class's links.

**Cause.** A recording's clock followed every leap forward, began again from the machine's at a restart, and was compared with control's dates as if all three agreed.

**Fix.** It runs steadily from the first entry. Control tells its time with each answer, and the note keeps the clock's lead over that and the date of its epoch's beginning. After a restart, whichever of control and the source is heard first sets it again. In a hall, the next lecture's plan bounds the date of the last picture.

**What the first fix broke.** It took a step forward of control's time for its own machine's sleep. An independent test started control with a slow clock, and a pause's caption was recorded. Only the source's clock now shows a sleep.

**Not built.** Dating entries by control's time itself: a recorder with a wrong clock that restarts while it is cut off would then change clocks in mid-lecture.

**Two clocks.** If its clock changes during a restart, and it then records a new epoch before it hears control, its archive has two clocks. A pause from before that restart was placed on the later one. The note now keeps each former lead, and a twin's dates are moved epoch by epoch (`OffTheRecord.ATwinsPause…`). A live note is stored once a minute, so a clock that was set back repeats at most that minute's dates. A pause that ends there covers both, which costs up to that minute and the absence.

**Tests.** `Timekeeper.PlacesAPause…`, `Timekeeper.FindsItsClockAgain…` and `Upkeep.AClockThatIsAhead…`.
