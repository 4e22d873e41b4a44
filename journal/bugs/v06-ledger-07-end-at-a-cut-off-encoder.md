# `lecture end` was confirmed by an encoder that nobody heard

**Found by** an independent check of clients' records.

**How it showed.** With encoder 1 cut off, `lecture end` on its host exited 0, and the class watched on through the standby.

**Cause.** The command waited only for that encoder's disk.

**Fix.** It then waits for fresh news, and exits 1 unless the other encoder or every relay is heard. Either is enough, since each server passes an end on.

**Test.** `test_an_end_is_quiet_and_reaches_servers_that_were_away` in `operations.lectures`, which had demanded exit 0 in this case.

**Cost.** With two encoders the command takes a heartbeat longer, or some seconds if a server has just fallen silent. It also exits 1 if the unheard servers are really dead.
