# Control handed its own slow clock to a recorder and a relay

**Found by** an independent test of [the fix that tells hosts the time](v06-registrar-04-pool-hosts-clock.md).

**How it showed.** Control started an hour behind, and for 12 s heard only one host. A relay then refused valid links. A recorder's clock leapt, and a private caption came on the record.

**Cause.** Where clocks differ, control steers by the earlier, since an end cannot be taken back. It handed that out too, though for a link or a date an early time is as wrong as a late one.

**Fix.** Hosts get only a time that most of all machines in service have, counting those that are not heard. An agent still gets the early one, which only makes it wait.

**Tests.** `CampusTime.IsAgreedOnlyAmongMostOfAllMachines`, and one in `operations.other_machines`.

**Cost.** With no such time, a host runs on from the last that it was told, or has only its own clock.
