# relays/05: a second reload lost the seat

**Found by** an independent test of the relays.

**How it showed.** In a full lecture a student reloaded twice within 0.3 s. The second time the seat was held for only 0.3 s, and a newcomer took it.

**Cause.** A seat is held no longer than it was used, and each reload or move begins a new one.

**Fix.** A page that reloads has its seat held for the whole time if it had come with a genuine pass. Any holder of a pass can reserve one seat by waiting in any case.

**Test.** `FullLecture.HoldsTheSeatOfAPageThatReloadsTwiceInARow`, in which the newcomer was seated.
