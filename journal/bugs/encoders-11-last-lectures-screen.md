# encoders/11: a waiting class was first shown the last lecture's screen

**Found by** an independent test of the encoders.

**How it showed.** With one encoder and no fault, students who opened the page in the break were sent up to five pictures of the lecture before.

**Cause.** There were three ways. The join key was made of the newest spine frame, which was still a repeat. After a break of under 20 s, a relay gave the old cached key to a viewer that had waited.
And a join key replays the frames that drew the page, which may be the last lecture's if the two screens are much alike. Only the first was in the report.

**Fix.** No join key is made of a frame from before `live_since` ([encoders/01](encoders-01-standby-shows-an-earlier-lecture.md)). The leader tells the relays that time, and they give nobody a picture from an older key.
The coder forgets the page's frames when a sender comes back.

**Test.** `Sources.AClassThatWaitsIsShownNothingOfTheLectureBefore` in `tests/lab/sim/sources_test.cpp`, with a short and a long break, and `Av1Source.ReplaysNoFrameOfTheSenderBeforeInAJoinKey`.

**Cost.** A waiting class's first picture comes up to one spine step (0.4 s) later. After a sender is back, join keys are plain lossless ones until the next page turn.
A restarted encoder cannot know that its lecture is the same, so joiners then wait for a new key and get no older one.
