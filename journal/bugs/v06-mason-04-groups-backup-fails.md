# A backup by the servers' group failed on pool hosts

**Found by** an independent test of the operator's tools (`tests/finds/mason/04`).

**How it showed.** `tar` of the state folder exited 2 for a member of the group `holdfast`, though the changelog allows that. No data was missing.

**Cause.** An agent closed the folder of its encoders' sockets to the group. Control's file of sign-ins that wait for the database was closed to it too.

**Fix.** The group may read both. Each socket is its owner's alone before it listens, so the group still calls no encoder.

**Test.** `test_the_group_can_list_an_agents_sockets_and_call_none` in `operations.catalogue_file`. The file of sign-ins has none.
