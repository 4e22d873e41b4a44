# A lossy output stayed on the air beside a sound one

**Found by** an independent check of clients' records.

**How it showed.** One of a hall's two ingest hosts lost a quarter of its packets. The class and the recording got its damaged pictures.

**Cause.** The switch turned only on silence.

**Fix.** A skip in MPEG-TS's counters or a decoder's error marks an output as damaged for 5 s, and an unmarked one takes the air from it. SRT's own count of drops would miss what was lost before the ingest host.

**Test.** `input.TwoOutputs.ChangePlacesWhenOnlyTheOneOnTheAirIsDamaged`. The tester's run went from 8 steps back to none.
