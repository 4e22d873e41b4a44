# An encoder's slow clock let the last class into the next lecture

**Found by** an independent check with wrong clocks.

**How it showed.** With the encoder 25 s slow, a pass that was given in a lecture's last 25 s opened the next one.

**Cause.** A pass that was given after the last picture has waited for the next lecture. The first of those times was by a relay's clock, and the second by the encoder's.

**Fix.** A relay that sees the source live gives a pass with no such time. Before the start it gives the last lecture's end. Only while a lecture has lost its source does it use its own clock.

**What failed.** The first rule alone. The script's lecture lasts 12 s, and its pass was given as that began.

**Test.** `operations.hall_doors`.

**A pass from an outage of the source** still counted as having waited, if it was given within the clock's error of the end. Each revision of a plan now has the leader's time. With the plan's age, which every server counts, that gives them all one clock for the lecture. Relays date passes by it, and either encoder dates the end by it.
A clock that is over a minute from a server's own is not followed, so that one which was far off does not outlast its mending. The plan's revision in the pass was weighed too. It would have needed a new field in recordings' notes, and says nothing at a relay that has lost the stream.

**Tests.** `TicketVerifierTest.APassFromALastOutageOfTheSourceOpensNoLaterLecture` and `plan.Plans.EveryServerKeepsToTheClockOfTheEncoderThatBeganTheLecture`.
