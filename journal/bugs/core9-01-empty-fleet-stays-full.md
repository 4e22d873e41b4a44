# An empty fleet stayed "Full" while one student kept asking

**Found by** an independent test of the core on real processes.

**How it showed.** A class that filled the fleet vanished with no goodbye. One student at 90 to 120 ms was then told "Full" for 62 s to over 100 s, where the manual says 40.

**Cause.** Reservations do not lapse while a relay hears no viewer, since the fault may be its own. The limit of 35 s was on one silence, and each of that student's hellos began another.

**Fix.** The limit is also on each reservation, which outlives its usual time by 35 s at most.

**What remains.** That student still waits for up to 40 s, since the relay cannot tell a class that has gone from one that is cut off.

**Test.** `AReservation.IsNotKeptAliveByANewcomerWhoKeepsAsking`.
