# Hosts whose own name is 127.0.1.1 showed no lecture

**Found by** an independent test of the operator's tools.

**How it showed.** On hosts that Debian's installer had set up, no student got a picture, and `doctor` passed.

**Cause.** Agents, relays and recorders resolved their own names, and listened at or told the answer.

**Fix.** `find_own_address` serves all three. If a name leads to loopback, it takes the address from which this host reaches control. On control's own host that is loopback too, so 127.0.1.1 then gives way to the default route's address.

**Test.** `test_a_name_that_is_loopback_only_on_its_own_host_is_not_told_as_that` in `operations.own_name`.

**What failed.** The first fix did the same for a hall's recorder. There each caller resolves the name itself, so a relay on the same host recorded nothing. An independent test of the fix found that (shelves/02). Such a recorder now listens at every address, which `test_a_halls_recorder_is_reached_by_such_a_name_from_its_own_host_too` shows.

**Not taken.** Telling the name, for each caller to resolve, would change the bulletin and would still leave the agent listening on loopback.

**Cost.** A campus's agent or recorder whose name is 127.0.1.1, on a host with no route at all, refuses to start.
