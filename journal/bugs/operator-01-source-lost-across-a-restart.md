# operator/01: a source that was lost across a restart paged nobody

**Found by** an independent test of the operator's tools.

**How it showed.** A lone encoder restarted, and the presenter's sender did not call again. The class sat with no picture, `status` exited 0, and no alert fired.

**Cause.** A new process cannot tell a lost source from one that has not started.

**Fix.** Relays can. Each says in its heartbeat whether it has seen the source live, with no end since, and has had students all the while. A source that has not started is then red.

**Test.** `DiagnosisTest.ASourceThatIsLostAcrossARestartIsRedUnlessTheLectureHadEnded`.

**Limits.** If every relay restarts too, nothing remembers the lecture. A pipe whose writer is killed ends just as one that is closed on purpose, so that is still an ended source, in amber.
That is left, since it breaks no promise: the manual says that a pipe's end ends the lecture, and the kernel tells a reader nothing of why the writer went.
