# Leads from a reading of fixes (not run)

**Found by** an independent reading. None was tried on real processes, so none is known to be a bug.

| fix | what may happen |
|---|---|
| 9f28e6d3 | After a recorder's pause, stale beacons may shift `epoch_began`, and fresh ones then make its clock leap. |
| 3ac0f946 | Dead machines count against the majority that the campus's time needs. After control restarts, a relay with a wrong clock may again lose attendance. |
| 38a774ca | The player tries only once to return to its place after a reload. It also resumes a past recording while the next lecture is live. |
