# An encoder that lost the lead for its link was a ready standby

**Found by** an independent test of the operator's tools.

**How it showed.** The leader's uplink fell to 2 Mbit/s, and the standby took over. All was green, and the next takeover gave the class under one frame a second.

**Cause.** Readiness tested only what a standby receives. It sends next to nothing.

**Fix.** A standby tries its link after its start and after it has led (`link_trial.h`). Only remembering why it lost the lead would not do: that either expires while the fault goes on, or outlasts the repair.
The first attempt asked for the stream's recent rate, and the thin link passed 15 s later. It now asks for the peak, and passes only once the link is mended.
The trial changes what is reported, and never who is elected. It does not see a link that fails after it, or one that is thin only towards the relays, and before any stream it asks for no rate.

**Test.** `PairTest.AnEncoderThatHasLedIsReadyOnlyOnceItsLinkCarriesTheStream`.

**Cost.** 150 kB and about a second before a standby is called ready, and 75 kB a second for as long as the trial fails.
