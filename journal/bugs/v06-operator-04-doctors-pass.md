# `doctor` failed every hall after its first lecture

**Found by** an independent test of the operator's tools.

**How it showed.** Each relay refused its ticket as `ended`.

**Cause.** It signs a pass that names no lecture, and relays took that for an old release's pass of lecture 1.

**Fix.** It is now a [pass to wait with](v06-access-12-early-student.md), which fits any lecture and is never extended.

**What failed.** At first a relay swapped it for a pass of the current lecture, which `operations.monitoring` forbids. One that no relay gave is now handed back as it is.

**Test.** `operations.refusals`.
