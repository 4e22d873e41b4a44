# `host retire` let a dead recorder go that had the only copy

**Found by** an independent test of the recorders' upkeep (bursar/10).

**How it showed.** A recorder died while it was named for an open lecture, and was retired 35 s later. The command exited 0 with "It can be stopped now", though no other recorder had its earlier recording.

**Cause.** Control moved the lecture and dropped the silent host from its list in one step. The command was left with its first answer, in which the host had a lecture, and it looked for an only copy only at a host with none.

**Fix.** A host that has left the list counts as lost, and as having no lecture. For a recorder that means exit 1 and "Keep its disk".

**Test.** `test_so_may_one_that_had_a_lecture_and_leaves_the_list_at_once` in `operations.retire`.

**Cost.** None.
