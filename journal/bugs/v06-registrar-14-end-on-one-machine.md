# An end was confirmed while only control's machine had it

**Found by** two independent tests of control, one by reading.

**How it showed.** Control's machine lost its network, `lecture end` on it exited 0, and after a restore the lecture was live. By reading, the removal of a lecture that had not opened waited for no host at all.

**Cause.** Any host's disk sufficed, and the ingest host shares control's machine.

**Fix.** It takes a host of another machine, if the campus has one that is not retired and takes plans. A cancellation waits as an end does, unless the bulletin's list of 1,000 is full.

**Tests.** `AnEnd.*`, and one each in `operations.other_machines` and `operations.kept_changes`.

**What failed.** An earlier tester's script showed that `lecture remove` then kept asking a control host whose own view stood still, and exited 1. After a 202 the command now asks the next host, which `operations.failing_database` shows.

**Cost.** `lecture remove` waits for a host's next report, which comes twice a second. While all other machines are down, both commands exit 1, though the end is stored.
