# A turn to an output that has stalled shows a second again

**Found by** an independent check of clients' records (usher/06). It is fixed by [the sender's stamps](../sender-stamps.md).

**How it showed.** A sender had two RTMP outputs, and the spare had stalled for about 1 s when the other's ingest host was lost. Students and the recording went back by 21 to 37 pictures, in 5 of 6 such rounds.

**Cause.** `OutputSwitch::offer` turns to an output whatever its stamps, as in [verger/04](v06-verger-04-last-pictures-twice.md). On a packet of sound it also shows that output's last picture, however old.

**What was tried.** The two outputs' stamps have no common origin, so both tries went by each one's `SenderClock`.

| try | the script's six rounds |
|---|---|
| Pass over what was surely made before the other's last picture or sound, until something is not. | Two went back, by 27 and 33 pictures. |
| Keep that bound after the turn, and hold an old still picture until the sound has passed it. | One went back in each of two runs, by 47 and 16 pictures. |

A packet is surely old only once a later one has come. So the first after a stall may be fresh, for all that the clock knows. That is by reading: we traced neither miss.
The second try made it rarer, but 47 pictures is further than without it, so neither was kept.
The clock's earliest date would catch them all. But that is also early after a new call, or if the sender's stamps have lost time, and then a sound spare would be held off the air.

**Test.** `TwoOutputs.ShowNoPictureAgainWhenTheSpareHasStalled`.
