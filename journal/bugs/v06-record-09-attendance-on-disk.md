# A relay lost attendance that it should have kept on disk

**Found by** an independent check of clients' requests under faults, and a review of the design.

**How it showed.** With three silent control hosts, a crash cost 22 s where 5 s are promised. A file that was cut short was removed with all that it held.

**Cause.** One thread told control first, and wrote afterwards. It also counted the file as loaded before it had read it.

**Fix.** One thread writes and another tells, from one book. A file that cannot be read whole gives its sound lines, is renamed and logged, and is tried again at each start. It is not reported as the relay's fault, since that would take lectures from a relay that can serve them.

**Test.** `SilentControlTest` in `operations.shutting_out`, and `operations.catalogue_file`.

**Cost.** While attendance is taken, a relay syncs a file every 5 s, also when control is up.
