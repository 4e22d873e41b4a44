# relays/05: a second reload lost the seat

**Found by** an independent test of the relays.

**How it showed.** In a full lecture a student reloaded twice within 0.3 s. The second time the seat was held for only 0.3 s, and a newcomer took it.

**Cause.** A seat is held no longer than it was used, and each reload or move begins a new one.

**Fix.** A page that reloads has its seat held for the whole 5 s if it had come with a genuine pass. That gives nobody more than before, since any holder of a pass can reserve one seat for as long by waiting.

**Test.** `FullLecture.HoldsTheSeatOfAPageThatReloadsTwiceInARow`, in which the newcomer was seated.
