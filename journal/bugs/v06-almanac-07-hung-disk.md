# A reset with a hung disk lost the first second of the hang

**Found by** an independent test of recordings across restarts: 28 frames were lost.

**Cause.** Relays were told that a recorder does not write [when it called its disk slow](v06-annals-09-full-disk-and-a-restart.md), after 5 s. They keep inner frames for 4.5 s.

**Fix.** They are told after 1.5 s. The alert still waits for 5 s.

**Cost.** Relays keep a backlog during shorter stalls too.

**Test.** `Spool.IsHeldUp…`.
