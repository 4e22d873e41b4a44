# encoders/06: beside a still image, one pause cost two keys

**Found by** an independent test of the encoders.

**How it showed.** A pause of 0.25 s sent every viewer the standby's image as a key, and the lecture came back with another, 2.3 s later.

**Cause and fix.** They are those of [encoders/05](encoders-05-hiccups-beside-a-standby-with-no-source.md). The same rule lets a presenter who is back within 3 s go on with no key.

**Test.** `WorseStandby.LeavesHiccupsToTheLeader` and `Sources.AStillImageIsShownOnlyIfThePresenterStaysAway` in `tests/lab/sim/sources_test.cpp`.

**What is left.** After a pause of over 4.2 s the image is shown, as the operator asked, and the way back costs a key.
