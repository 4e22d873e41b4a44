# A hall's recorder that came back misdated the last picture

An independent test of the doors found it.

**How it showed.** If the presenter left while the lone recorder was down, the class's own link did not open the recording, or the next class's did.

**Cause.** Links are judged by when the source was last live, and a recorder knew only what it had seen itself. Frames go on with no source, so they do not tell.

**Fix.** A relay that feeds recorders says when that was, in a new tagged field of its beacons.

**A wrong guess.** The next plan's `last_end` would do. After `lecture end` it is the command's time.

**Test.** `Tapped.LearnsWhenThePresenterLeftInItsAbsence`.
