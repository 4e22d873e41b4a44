# Encoders disagreed on who presents

**Found by** an independent test of the connectors, and an independent check of clients' records.

**How it showed.** Two presenters who waited were both hung up on, in 3 of 15 lectures. A second presenter who kept calling got the class for good when encoders restarted.

**Cause.** Each encoder took whichever copy reached it first.

**Fix.** A copy's name says when its presenter began to send, by the copier's clock, and the older call displaces the newer (`Contender`). Ages alone would let two encoders order a near tie differently. Times alone would put every newcomer of a host with a slow clock first. So the time orders them, and the age must agree within 5 s. A call that is silent until no encoder has it starts anew. One that its copier's restart broke keeps its place for 15 s.

**Test.** `ingest.Rivals.*`, `ingest.Entrance.GivesAllEncodersTheFirstOfThoseWhoWaited` and `TakesOneWhoHasLapsedForANewcomer`.

**Cost and limits.** The name grows by 51 characters. An encoder of 0.6.0 passes over them, but knows a call that it turned away only by its whole name, so the ages are in whole seconds.

**The order was not enough.** A copier takes about 1 s to find a restarted encoder, and a rival had the class meanwhile: eight crashes of both encoders left 29 of its pictures in the recording. So for its first 1.5 s an encoder takes no copy of a call that is under 4 s old. Sixteen crashes then left none (`ingest.AnEncoder.TakesNoNewcomerUntilItsPresenterHasHadTimeToFindIt`). That [cost a call its opening](v06-call-at-an-encoders-start.md), until the encoder took it and let it wait.
