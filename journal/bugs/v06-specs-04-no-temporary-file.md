# As packaged, control stored no large change

**Found by** an independent test of the databases and the packaged service.

**How it showed.** Under its unit, control refused a term's timetable and a list of 850 revocations with `disk I/O error`. Of 1,500 students none was counted to the end, and no log said so.

**Cause.** SQLite spills a statement's journal to a temporary file past 64 KiB, and `ProtectSystem=strict` leaves no folder for one. The tests' stand-in for `systemctl` ignored the sandbox.

**Fix.** `PRAGMA temp_store = MEMORY`, which unlike `PrivateTmp` also holds under an operator's own unit. A relay logs when control does not take its report. The stand-in now gives every server its unit's read-only files.

**Test.** `operations.catalogue_file` revokes 10,000 in that sandbox, and `operations.manual` runs its servers in it.

**What remains.** No real systemd has run the units. The stand-in applies no filter of system calls or devices.
