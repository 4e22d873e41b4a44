# A cancelled lecture was still said to be coming

**Found by** an independent test of the control service, one of the connectors, and a review of the pages.

**How it showed.** The link of a removed lecture said to come back at its start, and its presenter's call was taken and shown to nobody.

**Cause.** The bulletin listed only the ends of lectures that had been open.

**Fix.** `Bulletin::closed` lists the nearest 1,000 that are over without having opened. It is apart from `ended`, which blocks lower ids of a stream.

**Tests.** `KeptChanges.ALectureThatNeverOpensHasEndedAndBlocksNoOther`, and the cancelled lecture in `operations.kept_changes`.

**What failed.** The first fix did nothing while another lecture of the stream was open, since that lecture's router answered and knew only that the id was higher. The switchboard now looks first.
