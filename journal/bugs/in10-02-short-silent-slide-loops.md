# A short recording of a silent slide is played again and again

**Found by** an independent test of the inputs' fixes on real processes. It is a regression of [the cure for a live title slide](in8-03-title-slide-is-told-ended.md).

**How it shows.** A server sends 8 s of one silent slide with no length, even at four times real time, and closes. The class goes between "Live" and "Disconnected" for ever, where it was told "Ended" before (2 of 2 runs).

**Cause.** An answer with no change in its pictures or sound does not count as a repeat, since a live slide in silence gives the same bytes.

**Not fixed.** No attempt was made. The cure stays, since the old bug, which ended a live lecture, was worse.

**Test.** It has none of its own. It is a case of `live-or-recorded`, whose marked test is `WebInput.ADownloadInRealTimeEndsThoughItsServerCodesItAnew`.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
