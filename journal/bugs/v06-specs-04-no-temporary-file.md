# As packaged, control stored no large change

**Found by** an independent test of the databases and the packaged service.

**How it showed.** Under its unit, control refused a term's timetable and a list of 850 revocations with `disk I/O error`. Of 1,500 students none was counted to the end, and no log said so.

**Cause.** SQLite spills a statement's journal to a temporary file past 64 KiB, and `ProtectSystem=strict` leaves no folder for one. The tests' stand-in for `systemctl` ignored the sandbox.

**Fix.** `PRAGMA temp_store = MEMORY`, which unlike `PrivateTmp` also holds under an operator's own unit. A relay logs when control does not take its report.

**Test.** `operations.catalogue_file` revokes 10,000 under control's unit.

**The whole kind.** Every server that a test or `tools/campus_check` starts now goes through `tests/kits/under_unit`. That reads the unit, and applies its mounts, capabilities, limit on files and filters of system calls. It refuses a key that it does not know, so a new restriction cannot go untested (`operations.units`).
A first try, as a shell script, ran a dozen programs for each start, and a test of timing then failed once in five. This one takes a few milliseconds, and becomes the server. No further bug showed.

**What is not covered.** No real systemd has run the units. Outside `operations.manual` a server is root with no capabilities, and may write anywhere in its test's folder. The servers that `holdfast trial` and `holdfast demo` start have no unit.
