# A presenter who had stopped sending shut all others out of `relay.input`

**Found by** an independent test of the inputs.

**How it showed.** A program hung with its SRT call still up. The encoders dropped their copies after 3 s, but the relay kept the call, and left the next presenter unread for as long as the hung program lived.

**Cause.** The relay read a call until libsrt ended it. The limit on silence is the encoder's, and the encoder's hanging up never reached the presenter.

**Fix.** The relay ends a call that has been silent for 3 s once no encoder holds a copy of it and another caller waits. It calls an encoder again only when it has bytes to send.

**Not taken.** A plain limit of 3 s at the relay, with or without another caller. A still screen with no sound sends nothing either, so a second presenter could have
pushed the first out. Only the encoder reads the stream and knows whether it has sound, so the relay follows its verdict.

**Test.** `operations.presenters`, `test_one_who_sends_nothing_makes_way_for_the_next`. On 0.4.0 the next presenter is never live.

**What failed.** The first version did not wait for another caller, and [hung up on the only presenter](cap2-01-relay-hangs-up-on-the-only-presenter.md).

**Cost.** None.
