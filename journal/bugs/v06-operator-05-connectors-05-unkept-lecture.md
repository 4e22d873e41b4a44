# Nobody was told that a lecture was not being recorded

**Found by** independent tests of the operator's tools and of the connectors. It is also the first half of K21.

**How it showed.** With UDP closed at both recorders, `status` said "(recorded)" and exited 0. With the only recorder dead, the presenter's page said "Recording".

**Cause.** `status` asked whether a named recorder was present, and the page only whether one was named.

**Fix.** A recorder reports each lecture of which no picture has reached its disk for 5 s. If that lecture has had a source for as long, the recorder is failing, and control adds another. The bulletin says when none keeps a lecture, and `status`, `doctor`, an alert and the presenter's page all go by that.

**Test.** `test_a_recorder_that_writes_nothing_is_named_and_relieved` in `operations.hosts_health`, and for a hall `test_a_recorder_that_is_down_or_unfed_is_named` in `operations.hall_status`.

**What is left.** While control is down the presenter's sign stays as it was. The students' sign still says only that the lecture asks to be recorded, since it is a warning and a recorder may come back at any time.

**Cost.** A hall's `status` now calls its recorders' TCP port.
