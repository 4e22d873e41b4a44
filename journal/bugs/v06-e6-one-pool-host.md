# A campus with one pool host failed `status` in every lecture

**Found by** an independent test of the operator's tools, as a lead, and shown by `one_pool_host` in `tests/finds/review`.

**How it showed.** `status` exited 1 and asked for an encoder 2 that cannot exist, so the manual's upgrade stopped after its first host. Capacity was amber with 6% booked, which raises `HoldfastCampusNearlyFull`.

**Cause.** Each plan has two slots, so the encoder missed its peer. And the pool was judged with its largest host lost, though bookings count a lone host whole.

**Fix.** The encoder also says whether all is well but for that peer, which counts if the campus lists one agent. The encoders' card stays amber, and says that there is no standby. An encoder of 0.6.0 does not say it.

**Test.** `CampusTest.APoolOfOneHostIsWellWithNoStandby`.
