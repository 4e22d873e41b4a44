# K18: a search piles up connections (open)

**Found by** a trial of `scenarios/small-fleet.json`, which ended with "Too many open files" at a limit of 20,000.

**Cause.** A viewer with no frames dials every relay that it knows, since any may be on the side of a split that has the stream. It holds up to ten connections, and closes the extra ones only when frames come again.
So while the encoder is down every viewer holds ten, where three are usual.

**Why it is open.** Each open connection tells at once when its relay has frames again, so fewer of them would slow the recovery from splits. There was no time to try that against the fault search.

**Test.** `Searches.HoldFewConnectionsWhileTheEncoderIsDown`, marked `searches-pile-up`.
