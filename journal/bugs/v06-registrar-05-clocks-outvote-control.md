# Wrong clocks still ended lectures: in an upgrade, across a restart, and when several leapt

**Found by** an independent test of control (the upgrade), the work on [one wrong clock](v06-control-08-one-wrong-clock.md) (the restart), and `search --lectures` in seeds 7700018 and 8180140.

**How it showed.** A live lecture ended for good, hours early.

| cause | fix |
|---|---|
| A host of 0.6.0 names no machine, so each process had a vote. | Its machine is presumed from the address that it calls from. Such a clock can hold the time back, but takes it no further than control's own. |
| Control knew of leaps only by seeing them, and forgot that at a restart. | Every 10 s it notes its own time and the campus's in `control.clock`. A clock that is ahead of what follows from that note counts as having leapt. If control's own has gone back, the note is void. |
| Clocks that had leapt were cut back to control's before agreement was counted, so they bore out a wrong one. | Agreement is counted on the clocks as told. With none, the time goes no further than the median of the steady ones. |

**Tests.** Three in `CampusTime`, and `test_clocks_that_leap_while_control_is_down_end_no_lecture` in `operations.other_machines`.

**What that broke.** A control host that came back with a slow clock took the others for having leapt, and lectures were late. A clock that had once been put right also counted as having leapt for good.
Hosts carry control's last time on by their monotonic clocks, so each now reports whether its own clock shows that time. One that does has not leapt (`CampusTime.IsKeptByTheHostsWhileControlIsDown`, `CountsAClockAgainOnceItIsPutRight`).

**What remains** is `slow-clock`. Two machines start at 9:00 and 10:00 by their clocks. In one run the first is right, and in another the second, and all messages are the same. To be on time in the second ends lectures an hour early in the first, for good. So the slower counts.
If one of two is seen to step back, that may be a fault, or the cure of the first of two fast clocks. To take it for a fault is possible, but ends lectures early in the other case, and was not built.
If every host restarts while control's clock loses time, no monotonic clock spans the gap. Lectures are then late by at most the time that control was down and 10 s. A control host with no note, such as a new one, believes most machines.
