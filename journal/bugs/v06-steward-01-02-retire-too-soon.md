# `host retire` let a recorder go too soon

**Found by** an independent test of the operator's tools.

| find | how it showed | fix |
|---|---|---|
| 01 | The successor had the archives and no copy, so students were offered nothing. | It waits for the copies. |
| 11 | The successor had yet to learn a recording's age, and that it has its end. | It waits until both say the same of the end and of damage. The age comes with that. |
| 02 | It exited 0 if the recorder with the only copy was down for 5 s. | It exits 1. |

**Tests.** `TwoRecorders.ARetiredOneWaits…`. `retire_test.py` has find 02.

**Cost.** To retire a recorder takes as long as its successor needs to code the library.
