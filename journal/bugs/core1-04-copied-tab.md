# core1/04: a copied tab took the seat of a student who reloaded

**Found by** an independent test of the cores on real processes.

**How it showed.** In a full lecture, a second tab with one student's pass asked another relay while a student reloaded there, and got that seat.

**Cause.** Any holder of a pass could have any free seat, and a relay sees that a pass is a copy only among its own seats.

**Fix.** The seat of a page that has said that it may return is kept from every other holder too.

**Test.** `FullLecture.GivesTheSeatOfAPageThatReloadsToNoCopyOfAnothersTab`, in which the copy was seated.

**Cost and limit.** The seat of a tab that was closed is kept for 5 s from the viewers of a failed relay, too. At another relay a copy still comes before newcomers for any other free seat.
