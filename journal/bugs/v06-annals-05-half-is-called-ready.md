# Half a recording was called ready

**Found by** an independent test of the recorders under faults.

**Cause.** A recorder that fetched what was left at a damaged twin had lost nothing itself, and the list preferred its note. The list also ignored a missing end.

**Fix.** One that has just what a damaged twin has is damaged too, and so for a missing end. The list calls both `damaged`.

**Test.** `TwoRecorders.OneThatHasOnlyWhat…`.
