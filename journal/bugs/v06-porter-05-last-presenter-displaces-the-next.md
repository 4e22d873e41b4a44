# The last presenter displaced the next lecture's

**Closed in 0.8.0,** which [guesses no more](../lecture-end.md#no-more-guesses).

**Found by** an independent test of halls.

**How it showed.** A presenter stayed on after `lecture end` and lost the network. The next began a lecture, and the first one's redial took the class.

**Cause.** [A fix](v06-rostrum-01-02-places.md) let a broken call keep its place for 15 s, and a hall's places know of no lectures.

**Fix.** That is undone for halls, whose relay keeps a place only over its own restart.

**Cost.** In a hall, a second presenter who is calling gets the class when the first one's call breaks. To have both, a lecture's end must void the places.

**Test.** `ingest.APresentersPlace.OutlastsNoBreakInAHall`. `IsKeptFromARivalThroughABreakInAHall` shows the cost, and is expected to fail.

**What remains.** A place that is kept over the relay's restart still knows of no lectures, so it can displace the next one's presenter. That has no test.
