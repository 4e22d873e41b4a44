# encoders/09: two slow encoders deposed each other for ever

**Found by** an independent test of the encoders.

**How it showed.** A slide took each of them 2 s. The lead changed 17 times in 22 s, and no frame was sent.

**Cause.** A frame that takes over 1 s counts as hung, and the deposed leader throws it away. Neither remembered that.

**Fix.** A takeover's first frame has a key's 3 s, and no frame has hung before twice the time that the last one took. So the limit grows until a frame is finished.

**Test.** `Av1Source.AllowsAFrameTwiceTheTimeThatTheLastOneTook`. In the report's own case, on a busy machine, the slide came after 3.0 s and two changes of leader.

**Cost.** That is still later than the 2.1 s of a lone encoder, since a slow frame cannot be told from a hung one before it ends. A new leader that hangs in its first frame is replaced after 3 s, not 1 s.
