# A course page that took over 5 s to reload lost its seat

**Found by** an independent test of the player.

**How it showed.** In a full lecture, a course page took 9 s to reach the player's frame. A waiting student had the seat by then.

**Cause.** A page that said that it might return had its seat held no longer than one that had vanished. The player can do nothing about it, since it does not run in that time.

**Fix.** The relay holds such a seat for 15 s, but on a first seat no longer than the page had watched. After the first 5 s, a viewer who has lost its own seat may take it.

**Cost.** A browser does not tell a frame whether it is being closed or reloaded. So a closed tab keeps its seat from newcomers for up to 15 s, as does a page that came back at another relay. For the same reason the hold must have a limit.

**Test.** `FullLecture.HoldsTheSeatOfASlowPageFromNewcomersForFifteenSeconds`.
