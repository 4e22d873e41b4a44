# After going back to 0.6.0, paused recordings were dated 1970

**Found by** an independent test of the operator's tools.

**Cause.** A blank entry had no date, and 0.6.0 takes a recording's times from entries of any kind.

**Fix.** A blank keeps the times of the entry that it replaces.

**Test.** `OffTheRecord.ABlankKeepsItsDate…`.
