# One wrong clock ended lectures and deleted attendance

**Found by** an independent test of the control service, one of access, and the simulator's search.

**How it showed.** With the control host's clock a day ahead for 5 s, the live lecture ended for good, and tomorrow's opened and blocked today's. A year ahead for 8 s deleted all attendance. A clock that was behind opened and ended lectures late.

**Cause.** Control was held back only by the latest clock of any host, and the ingest host shares control's machine. The API, revocations and sign-in read the machine's clock directly.

**Fix.** `campus_time` gives each machine one vote, and every decision reads it from the board. Hosts name their machine in their offer. Attendance, whose loss cannot be undone, expires by a stored time that follows the campus's at no more than ten times the speed.

**Tests.** `CampusTime.*`, `KeptChanges.TheTimeThatDeletesFollowsNoLeap`, and `operations.timetable_model`, in which control's machine is three hours off throughout, once each way.

**What failed.** A plain median broke `LecturesUnderControl.AreNotEndedByEveryRelaysClock`: relays that all step ahead look just like a control host that is behind. The difference is that control has seen them leap, so such clocks take it no further than its own.

**Cost.** If most machines are ahead by the same amount, and control starts only after they leapt, it now believes them, where its own clock used to hold it back. Of two machines the slower clock counts. On one machine there is no second opinion. A lecture that opened too early is not closed again, since relays would take that for its end.
