# A pause was placed on one clock, and the relays' backlog on another

**Found by** reading, and then shown in a unit test. It was not tried on real processes.

**How it showed.** A recorder is down during a pause, its machine's clock changes, and a new epoch begins. It hears the relays before control, and dates their backlog by [its new clock](v06-tally-05-06-recorders-clock.md). The pause was put on the former clock, so what was said in it stayed.

**Cause.** The former clock was taken to hold until the recorder's start, though the new one dates up to 4 minutes before that.

**Fix.** It holds until the new epoch's beginning, or those 4 minutes before the start.

**Test.** `Timekeeper.PlacesAPauseInItsAbsence…`.

**Cost.** If the other side of a split had begun that epoch earlier, a missed pause of those 4 minutes is put on the new clock only.

## What is open

A clock that was set back repeats dates, so a pause on it also blanks older, public entries (`Timekeeper.KeepsWhatItTookBefore…ALittle`, which is expected to fail).
One that is behind the note's date now [starts after the old dates](v06-sexton-01-pause-ends-on-a-slow-clock.md). To do so always would move a right clock where a split's epochs overlap, and so misplace pauses with no wrong clock at all. A cure needs pauses for each epoch, which changes the note and what twins exchange.
