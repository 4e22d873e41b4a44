# Encoders disagreed on who presents

**Found by** an independent test of the connectors, and an independent check of clients' records.

**How it showed.** Two presenters who waited were both hung up on, in 3 of 15 lectures. A second presenter who kept calling got the class for good when encoders restarted.

**Cause.** Each encoder took whichever copy reached it first.

**Fix.** A copy's name says when its presenter began to send, by the copier's clock, and the older call displaces the newer (`Contender`). Ages alone would let two encoders order a near tie differently. Times alone would put every newcomer of a host with a slow clock first. So the time orders them, and the age must agree within 5 s. A call that is silent until no encoder has it starts anew. One that its copier's restart broke keeps its place for 15 s.

**Test.** `ingest.Rivals.*`, `ingest.Entrance.GivesAllEncodersTheFirstOfThoseWhoWaited` and `TakesOneWhoHasLapsedForANewcomer`.

**Cost and limits.** The name grows by 51 characters. An encoder of 0.6.0 passes over them, but knows a call that it turned away only by its whole name, so the ages are in whole seconds. A fresh encoder still has a rival until the first presenter's copy dials it, which takes up to about 1 s.
