# After a restore, a recorder put old pauses at the present

**Found by** an independent test of the recorders under faults.

**How it showed.** Control and a recorder both got empty disks or snapshots. The recorder then archived a private caption, or fetched nothing from before its start.

**Cause.** It took control's "nothing new" as proof that no pause had begun, before the other hosts had told control.

**Fix.** In its first minute with a lecture, it believes the dates of a pause that is older than the bulletin which brings it. We kept the proof otherwise, since it stops a wrong clock at control from erasing a lecture.

**Test.** `Timekeeper.PlacesAnOldPause…`.
