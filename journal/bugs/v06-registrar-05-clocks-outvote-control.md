# Wrong clocks still ended lectures: in an upgrade, across a restart, and when several leapt

**Found by** an independent test of control (the upgrade), the work on [one wrong clock](v06-control-08-one-wrong-clock.md) (the restart), and `search --lectures` in seeds 7700018 and 8180140.

**How it showed.** A live lecture ended for good, hours early.

| cause | fix |
|---|---|
| A host of 0.6.0 names no machine, so each process had a vote. | Its machine is presumed from the address that it calls from. Such a clock can hold the time back, but takes it no further than control's own. |
| Control knew of leaps only by seeing them, and forgot that at a restart. | Every 10 s it notes its own time and the campus's in `control.clock`. A clock that is ahead of what follows from that note counts as having leapt. If control's own has gone back, the note is void. |
| Clocks that had leapt were cut back to control's before agreement was counted, so they bore out a wrong one. | Agreement is counted on the clocks as told. With none, the time goes no further than the median of the steady ones. |

**Tests.** Three in `CampusTime`, and `test_clocks_that_leap_while_control_is_down_end_no_lecture` in `operations.other_machines`.

**Cost.** A control host that comes back with a slow clock looks just like one beside hosts that have leapt. Lectures are then late, by at most the time that it was down and 10 s, until its clock is mended. That is `slow-clock`.

**What cannot be had.** Of two machines that differ, nothing says which is right, so the slower counts. A control host with no note, such as a new one, believes most machines.
